# Treat a job that cannot afford a mishap as one of the last

The figures follow.
