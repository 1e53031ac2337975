! The calls whose binding in Fortran depends on the number of ranks, or calls back into Fortran.
subroutine shift(left, right, n, datatype)
  use mpi
  integer :: n, datatype, left(n), right(n)
  right = left + right + merge(100, 7, datatype == MPI_INTEGER)
end subroutine

program ranks
  use mpi
  implicit none
  external shift
  integer :: e, i, rank, op, message, got(6), types(3), status(MPI_STATUS_SIZE)
  double precision :: best(2)
  complex :: z
  logical :: flags(2)
  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  open (9, file='rank-'//achar(48 + rank))
  call MPI_Op_create(shift, .true., op, e)
  call MPI_Allreduce([(i*rank, i=1, 6)], got, 6, MPI_INTEGER, op, MPI_COMM_WORLD, e)
  call MPI_Op_free(op, e)
  write (9, *) got, op == MPI_OP_NULL
  types = [MPI_INTEGER, MPI_2INTEGER, MPI_INTEGER]
  call MPI_Alltoallw([(10*rank + i, i=1, 6)], [2, 1, 2], [0, 8, 16], types, got, [2, 1, 2], [16, 8, 0], types, MPI_COMM_WORLD, e)
  best = [mod(rank + 1, 2), 5 - rank]
  z = cmplx(rank + 2, 1)
  flags = [rank > 0, .true.]
  call MPI_Allreduce(MPI_IN_PLACE, best, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, MPI_COMM_WORLD, e)
  call MPI_Allreduce(MPI_IN_PLACE, z, 1, MPI_COMPLEX, MPI_PROD, MPI_COMM_WORLD, e)
  call MPI_Allreduce(MPI_IN_PLACE, flags, 2, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD, e)
  write (9, *) got, best, z, flags
  call MPI_Send(got, 2, MPI_INTEGER, mod(rank + 1, 3), 4, MPI_COMM_WORLD, e)
  call MPI_Mprobe(MPI_ANY_SOURCE, 4, MPI_COMM_WORLD, message, status, e)
  call MPI_Mrecv(got, 6, MPI_INTEGER, message, MPI_STATUS_IGNORE, e)
  write (9, *) got, status(MPI_SOURCE), message == MPI_MESSAGE_NULL
  call MPI_Finalize(e)
end program
