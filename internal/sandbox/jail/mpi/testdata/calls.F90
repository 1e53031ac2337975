! Uses each way in which the Fortran binding converts an argument, by mpif.h, "use mpi" or mpi_f08.
! With an argument, it makes a call that the library lacks.
#ifdef F08
#define HANDLE(kind) type(kind)
#define STATUS(name) type(MPI_Status) :: name
#define STATUSES(name) type(MPI_Status) :: name(2)
#define TAG(status) status%MPI_TAG
#define SECOND_TAG(statuses) statuses(2)%MPI_TAG
#else
#define HANDLE(kind) integer
#define STATUS(name) integer :: name(MPI_STATUS_SIZE)
#define STATUSES(name) integer :: name(MPI_STATUS_SIZE, 2)
#define TAG(status) status(MPI_TAG)
#define SECOND_TAG(statuses) statuses(MPI_TAG, 2)
#endif
program calls
#if defined(F08)
  use mpi_f08
#elif defined(MODULE)
  use mpi
#endif
  implicit none
#if !defined(F08) && !defined(MODULE)
  include 'mpif.h'
#endif
  HANDLE(MPI_Comm) :: grid, none
  HANDLE(MPI_Group) :: group
  HANDLE(MPI_Datatype) :: column, both, types(2)
  HANDLE(MPI_Request) :: requests(2)
  HANDLE(MPI_Info) :: hints
  HANDLE(MPI_File) :: file
  STATUS(status)
  STATUSES(statuses)
  integer :: e, i, n, rank, ranks, sizes(2), indexes(2), west, east
  integer(MPI_ADDRESS_KIND) :: at(2), lower, extent
  integer(MPI_OFFSET_KIND) :: bytes
  logical :: flag, periodic(2)
  character(MPI_MAX_OBJECT_NAME) :: text
  double precision :: field(4, 3)
  double precision, volatile :: halo(3)

  field = reshape([(dble(i), i = 1, 12)], [4, 3])
  call MPI_Init_thread(MPI_THREAD_FUNNELED, n, e)
  call MPI_Initialized(flag, e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, e)
  call MPI_Comm_get_name(MPI_COMM_SELF, text, i, e)
  print *, n, flag, rank, ranks, trim(text), i, e, MPI_Wtime() >= 0
  if (command_argument_count() > 0) call MPI_Comm_join(0, none, e)
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, extent, flag, e)
  print *, flag, extent >= 32767 .and. extent <= huge(1)

  sizes = 0
  call MPI_Dims_create(1, 2, sizes, e)
  call MPI_Cart_create(MPI_COMM_WORLD, 2, sizes, [.true., .false.], .true., grid, e)
  call MPI_Cart_get(grid, 2, sizes, periodic, indexes, e)
  call MPI_Cart_shift(grid, 0, 1, west, east, e)
  call MPI_Comm_split(grid, MPI_UNDEFINED, 0, none, e)
  call MPI_Comm_group(grid, group, e)
  call MPI_Group_size(group, n, e)
  call MPI_Group_free(group, e)
  print *, sizes, periodic, indexes, west, east, none == MPI_COMM_NULL, n, group == MPI_GROUP_NULL

  call MPI_Type_vector(3, 1, 4, MPI_DOUBLE_PRECISION, column, e)
  call MPI_Type_commit(column, e)
  call MPI_Irecv(halo, 3, MPI_DOUBLE_PRECISION, west, 7, grid, requests(2), e)
  call MPI_Isend(field(2, 1), 1, column, east, 7, grid, requests(1), e)
  call MPI_Waitall(2, requests, statuses, e)
  print *, halo, SECOND_TAG(statuses), requests(2) == MPI_REQUEST_NULL
  call MPI_Irecv(halo, 3, MPI_DOUBLE_PRECISION, MPI_ANY_SOURCE, MPI_ANY_TAG, grid, requests(2), e)
  call MPI_Send(field, 2, MPI_DOUBLE_PRECISION, 0, 8, grid, e)
  call MPI_Waitany(2, requests, i, status, e)
  call MPI_Get_count(status, MPI_DOUBLE_PRECISION, n, e)
  print *, halo, i, TAG(status), n
  call MPI_Ibarrier(grid, requests(2), e)
  call MPI_Waitsome(2, requests, n, indexes, MPI_STATUSES_IGNORE, e)
  print *, n, indexes(1)

  call MPI_Get_address(field(4, 3), at(1), e)
  call MPI_Get_address(field(1, 2), at(2), e)
  types = MPI_DOUBLE_PRECISION
  call MPI_Type_create_struct(2, [1, 2], at, types, both, e)
  call MPI_Type_commit(both, e)
  call MPI_Type_get_extent(both, lower, extent, e)
  call MPI_Sendrecv(MPI_BOTTOM, 1, both, 0, 1, halo, 3, MPI_DOUBLE_PRECISION, 0, 1, grid, MPI_STATUS_IGNORE, e)
  call MPI_Allreduce(MPI_IN_PLACE, halo, 3, MPI_DOUBLE_PRECISION, MPI_SUM, grid, e)
  print *, extent, halo
  call MPI_Gatherv(field, 2, MPI_REAL8, halo, [2], [1], MPI_REAL8, 0, grid, e)
  print *, halo
  call MPI_Alltoallw(field, [1], [0], types, halo, [1], [0], types, grid, e)
  print *, halo

  call MPI_Info_create(hints, e)
  call MPI_Info_set(hints, 'colour  ', 'green ', e)
  text = 'round'
  call MPI_Info_get(hints, 'shape', 20, text, flag, e)
  print *, flag, trim(text)
  call MPI_Info_get(hints, 'colour', 20, text, flag, e)
  call MPI_File_open(grid, 'field  ', MPI_MODE_CREATE + MPI_MODE_RDWR + MPI_MODE_DELETE_ON_CLOSE, hints, file, e)
  call MPI_File_set_view(file, 8_MPI_OFFSET_KIND, MPI_DOUBLE_PRECISION, column, 'native', MPI_INFO_NULL, e)
  call MPI_File_write_all(file, field, 3, MPI_DOUBLE_PRECISION, status, e)
  call MPI_File_read_at(file, 1_MPI_OFFSET_KIND, halo, 2, MPI_DOUBLE_PRECISION, status, e)
  call MPI_File_get_size(file, bytes, e)
  call MPI_File_close(file, e)
  print *, trim(text), flag, halo, bytes, file == MPI_FILE_NULL
  call MPI_Finalize(e)
end program
