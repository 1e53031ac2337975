! With an argument, it stops as old models do when they blow up.
use mpi
call mpi_init(i)
if (command_argument_count() > 0) stop 'CFL violated'
call mpi_finalize(i)
end
