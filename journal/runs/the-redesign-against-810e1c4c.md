# The redesign against 810e1c4c

02aa4f02 and 810e1c4c took turns on a quiet machine of 32 cores, with `twinstep drill load --workers 1000 --jobs 60000`.
The old build ended 4,753, 5,291 and 5,612 jobs a second, and the new one 5,425, 5,433 and 5,935. That shows no loss, and no gain.
