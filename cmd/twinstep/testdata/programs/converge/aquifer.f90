! The level of groundwater around a well, iterated until it changes by less than the first argument.
! Nobody knows beforehand how long that takes, and its main loop calls no function.
program aquifer
  implicit none
  integer, parameter :: n = 200
  real(8) :: level(n, n) = 10, next, change, tolerance
  integer :: i, j, sweeps = 0, file
  character(20) :: argument

  call get_command_argument(1, argument)
  read (argument, *) tolerance
  do
    change = 0
    do j = 2, n - 1
      do i = 2, n - 1
        next = (level(i - 1, j) + level(i + 1, j) + level(i, j - 1) + level(i, j + 1)) / 4
        if (i == 70 .and. j == 120) next = next - 0.5d0
        change = max(change, abs(next - level(i, j)))
        level(i, j) = next
      end do
    end do
    sweeps = sweeps + 1
    if (change < tolerance) exit
    if (.not. change < 10) error stop 'the level has jumped' ! or a flipped bit could make it run for minutes
  end do
  print *, sweeps, minval(level)
  open (newunit=file, file='level.bin', access='stream')
  write (file) level
end program
