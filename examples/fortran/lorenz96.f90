! The Lorenz-96 atmosphere, wrapped in twinstep.h: n values around a circle of
! latitude, stepped with the classical Runge-Kutta method.
!
! An input is a namelist, such as "&run n=40, forcing=8.0, seed=7 /". A state is
! the n values, as little-endian doubles.
module lorenz96
  use, intrinsic :: iso_c_binding
  implicit none
  private

  integer(c_int), parameter :: ok = 0, failed = -1
  real(c_double), parameter :: dt = 0.0078125_c_double

  ! These follow from the input alone, so they need not be in the state.
  integer :: n, seed
  real(c_double) :: forcing
  ! Scratch space, which every step sets before it reads.
  real(c_double), allocatable :: k1(:), k2(:), k3(:), k4(:)

  character(kind=c_char, len=*), parameter :: usage = 'want "&run n=4..1000000, forcing=F, seed=N /"'
  character(kind=c_char, len=80), target :: complaint = usage//c_null_char

contains

  logical function parsed(input, input_size)
    integer(c_size_t), intent(in) :: input_size
    character(kind=c_char), intent(in) :: input(input_size)
    character(len=200) :: text
    integer :: status
    namelist /run/ n, forcing, seed

    parsed = .false.
    if (input_size < 1 .or. input_size > len(text)) return
    text = transfer(input, text(:input_size))
    n = 0
    forcing = 8
    seed = 0
    read (text, nml=run, iostat=status)
    parsed = status == 0 .and. n >= 4 .and. n <= 1000000
  end function

  type(c_ptr) function twinstep_error() bind(c)
    twinstep_error = c_loc(complaint)
  end function

  integer(c_size_t) function twinstep_state_size(input, input_size) bind(c)
    integer(c_size_t), value :: input_size
    character(kind=c_char), intent(in) :: input(input_size)

    twinstep_state_size = 0
    if (parsed(input, input_size)) twinstep_state_size = n*c_sizeof(forcing)
  end function

  integer(c_int) function twinstep_start(x, input, input_size) bind(c)
    real(c_double), intent(out) :: x(*)
    integer(c_size_t), value :: input_size
    character(kind=c_char), intent(in) :: input(input_size)
    integer(c_int64_t) :: noise
    integer :: i

    twinstep_start = failed
    if (.not. parsed(input, input_size)) return
    allocate (k1(n), k2(n), k3(n), k4(n))
    ! Not random_number, which differs between compilers and keeps a seed of its own.
    noise = seed
    do i = 1, n
      noise = modulo(noise*1664525 + 1013904223, 2_c_int64_t**32)
      x(i) = forcing + real(noise, c_double)/2.0_c_double**40
    end do
    twinstep_start = ok
  end function

  pure subroutine tendency(x, rate)
    real(c_double), intent(in) :: x(n)
    real(c_double), intent(out) :: rate(n)

    rate = ((cshift(x, 1) - cshift(x, -2))*cshift(x, -1) - x) + forcing
  end subroutine

  ! It declares no sums, so it leaves the second argument alone.
  integer(c_int) function twinstep_step(x, sums) bind(c)
    real(c_double), intent(inout) :: x(n)
    type(c_ptr), value :: sums

    call tendency(x, k1)
    call tendency(x + (dt/2)*k1, k2)
    call tendency(x + (dt/2)*k2, k3)
    call tendency(x + dt*k3, k4)
    x = x + (dt/6)*((k1 + k4) + 2*(k2 + k3))

    twinstep_step = ok
    if (all(abs(x) < 1e6_c_double)) return
    complaint = 'the model has blown up; lower the forcing'//c_null_char
    twinstep_step = failed
  end function

end module
