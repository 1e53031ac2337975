! Two ranks of a model and one of a server use each call on intercommunicators and windows, by mpif.h, "use mpi" or mpi_f08.
#ifdef F08
#define HANDLE(kind) type(kind)
#define POINTER type(c_ptr)
#else
#define HANDLE(kind) integer
#define POINTER integer(MPI_ADDRESS_KIND)
#endif
program coupled
#if defined(F08)
  use mpi_f08
#elif defined(MODULE)
  use mpi
#endif
  use iso_c_binding
  implicit none
#if !defined(F08) && !defined(MODULE)
  include 'mpif.h'
#endif
  HANDLE(MPI_Comm) :: own, link, merged
  HANDLE(MPI_Group) :: group
  HANDLE(MPI_Datatype) :: types(2)
  HANDLE(MPI_Request) :: requests(4)
  HANDLE(MPI_Win) :: win
  POINTER :: base
  integer :: e, i, n, rank, next, peers, keys(4), ones(2), offsets(2)
  integer, volatile :: given(8), got(8), attached(8)
  integer, pointer, volatile :: memory(:)
  integer(MPI_ADDRESS_KIND) :: at(0:7), starts(0:2), value
  logical :: flag, serves
  character(MPI_MAX_OBJECT_NAME) :: name

  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  open (9, file='rank-'//achar(48 + rank))
  serves = rank == 2
  given = [(10*rank + i, i=1, 8)]
  got = 0
  call MPI_Comm_split(MPI_COMM_WORLD, merge(1, 0, serves), 0, own, e)
  call MPI_Intercomm_create(own, 0, MPI_COMM_WORLD, merge(0, 2, serves), 5, link, e)
  call MPI_Comm_test_inter(link, flag, e)
  call MPI_Comm_remote_size(link, peers, e)
  call MPI_Comm_remote_group(link, group, e)
  call MPI_Group_size(group, n, e)
  call MPI_Reduce(given, got, 2, MPI_INTEGER, MPI_SUM, merge(MPI_ROOT, 0, serves), link, e)
  write (9, *) flag, peers, n, got
#ifndef F08
  ! The real bindings for mpi_f08 convert as many datatypes as the local group has ranks.
  types = MPI_INTEGER
  ones = 1
  offsets = [4, 0]
  call MPI_Alltoallw(given, ones, offsets, types, got, ones, offsets, types, link, e)
#endif
  call MPI_Intercomm_merge(link, .not. serves, merged, e)
  call MPI_Comm_rank(merged, rank, e)
  write (9, *) rank, got

  next = mod(rank + 1, 3)
  at = [(i, i=0, 7)]
  call MPI_Win_allocate(8*at(4), 4, MPI_INFO_NULL, merged, base, win, e)
  call c_f_pointer(transfer(base, c_null_ptr), memory, [8])
  memory = rank
  keys = [MPI_WIN_SIZE, MPI_WIN_DISP_UNIT, MPI_WIN_CREATE_FLAVOR, MPI_WIN_BASE]
  do i = 1, 4
    call MPI_Win_get_attr(win, keys(i), value, flag, e)
    write (9, *) flag, merge(value - transfer(base, value), value, i == 4)
  end do
  call MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN, e)
  call MPI_Win_set_name(win, 'fields', e)
  call MPI_Win_get_name(win, name, n, e)
  call MPI_Win_fence(0, win, e)
  call MPI_Put(given, 2, MPI_INTEGER, next, at(0), 2, MPI_INTEGER, win, e)
  call MPI_Accumulate(given, 1, MPI_INTEGER, 0, at(2), 1, MPI_INTEGER, MPI_SUM, win, e)
  call MPI_Get(got, 1, MPI_INTEGER, next, at(3), 1, MPI_INTEGER, win, e)
  call MPI_Win_fence(MPI_MODE_NOSUCCEED, win, e)
  write (9, *) trim(name), n, got, memory

  call MPI_Win_get_group(win, group, e)
  do i = 1, 2
    call MPI_Win_post(group, 0, win, e)
    call MPI_Win_start(group, 0, win, e)
    call MPI_Get_accumulate(given, 2, MPI_INTEGER, got, 2, MPI_INTEGER, next, at(4), 2, MPI_INTEGER, MPI_PROD, win, e)
    call MPI_Win_complete(win, e)
    flag = i == 1
    if (flag) call MPI_Win_wait(win, e)
    do while (.not. flag)
      call MPI_Win_test(win, flag, e)
    end do
    write (9, *) got, memory
  end do
  call MPI_Win_free(win, e)

  attached = rank
  call MPI_Win_create_dynamic(MPI_INFO_NULL, merged, win, e)
  call MPI_Win_attach(win, attached, 8*at(4), e)
  call MPI_Get_address(attached, value, e)
  call MPI_Allgather(value, 1, MPI_AINT, starts, 1, MPI_AINT, merged, e)
  at = starts(next) + 4*at
  call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win, e)
  call MPI_Fetch_and_op(given(1), got(1), MPI_INTEGER, next, at(0), MPI_REPLACE, win, e)
  call MPI_Compare_and_swap(given(2), next, got(2), MPI_INTEGER, next, at(1), win, e)
  call MPI_Win_flush_local(next, win, e)
  call MPI_Win_unlock(next, win, e)
  call MPI_Win_lock_all(0, win, e)
  call MPI_Rput(given(3), 1, MPI_INTEGER, next, at(2), 1, MPI_INTEGER, win, requests(1), e)
  call MPI_Rget(got(3), 1, MPI_INTEGER, next, at(0), 1, MPI_INTEGER, win, requests(2), e)
  call MPI_Raccumulate(given(4), 1, MPI_INTEGER, next, at(3), 1, MPI_INTEGER, MPI_MAX, win, requests(3), e)
  call MPI_Rget_accumulate(given(5), 2, MPI_INTEGER, got(4), 2, MPI_INTEGER, &
                           next, at(4), 2, MPI_INTEGER, MPI_SUM, win, requests(4), e)
  call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, e)
  call MPI_Win_flush_local_all(win, e)
  call MPI_Win_unlock_all(win, e)
  call MPI_Barrier(merged, e)
  call MPI_Win_detach(win, attached, e)
  call MPI_Win_free(win, e)
  write (9, *) got, attached
  call MPI_Finalize(e)
end program
