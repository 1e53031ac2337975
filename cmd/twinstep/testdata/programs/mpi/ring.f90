! A tracer is carried round a ring that is split among the ranks, and written with MPI-IO.
program ring
  use mpi_f08
  implicit none
  integer, parameter :: n = 100000
  real(8) :: tracer(0:n), total
  integer :: ranks, rank, west, east, i, step
  type(MPI_Comm) :: line
  type(MPI_File) :: file

  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.true.], .false., line)
  call MPI_Comm_rank(line, rank)
  call MPI_Cart_shift(line, 0, 1, west, east)
  tracer = [(mod(i + rank, 5000), i = 0, n)]
  do step = 1, 15000
    call MPI_Sendrecv(tracer(n), 1, MPI_REAL8, east, 0, tracer(0), 1, MPI_REAL8, west, 0, line, MPI_STATUS_IGNORE)
    tracer(1:) = 0.6d0 * tracer(1:) + 0.4d0 * tracer(:n - 1)
  end do
  call MPI_Allreduce(sum(tracer(1:)), total, 1, MPI_REAL8, MPI_SUM, line)
  print *, total
  call MPI_File_open(line, 'tracer.bin', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file)
  call MPI_File_write_ordered(file, tracer(1:), n, MPI_REAL8, MPI_STATUS_IGNORE)
  call MPI_File_close(file)
  call MPI_Finalize()
end program
