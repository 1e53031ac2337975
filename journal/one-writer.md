# Only the game writes a job
