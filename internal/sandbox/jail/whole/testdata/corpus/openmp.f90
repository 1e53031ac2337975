! OpenMP on four threads. They sweep the grid as a pipeline, each spinning on a flag of its neighbour.
module grid
  integer, parameter :: n = 32
  real(8) :: u(0:n, 0:n) = 1
  integer :: reached(-1:3)
end module

subroutine advance() bind(c)
  use grid
  use omp_lib
  integer :: i, j, me
  reached = 0
  reached(-1) = n
  !$omp parallel num_threads(4) private(i, j, me)
  me = omp_get_thread_num()
  do j = 1, n
    do while (reached(me - 1) < j)
      !$omp flush
    end do
    do i = me * n / 4 + 1, (me + 1) * n / 4
      u(i, j) = 0.4d0 * (u(i - 1, j) + u(i, j - 1)) + 0.1d0 * u(i, j)
    end do
    !$omp flush
    reached(me) = j
    !$omp flush
  end do
  !$omp end parallel
end subroutine

program pipeline
  use grid
  interface
    subroutine advance() bind(c)
    end subroutine
  end interface
  do k = 1, 6
    call advance()
    print *, u(n, n), sum(u)
  end do
end program
