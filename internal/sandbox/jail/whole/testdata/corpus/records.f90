! Fortran's kinds of file, and an internal procedure that is passed as an argument, which puts code on the stack.
module m
  implicit none
  real(8) :: field(100) = 1
  real(16) :: total = 0
contains
  subroutine advance(step, forcing)
    integer :: step
    real(8), external :: forcing
    real(8) :: noise(100)
    call random_number(noise)
    field = matmul(reshape(spread(noise, 1, 100), [100, 100]), field)/50 + forcing(step)
    total = total + exp(real(field(1), 16)/100)
    write(11, rec=mod(step, 4) + 1) field
    write(12) step, field(1)
  end subroutine
end module

program records
  use m
  implicit none
  integer :: i, n, days = 12, ticks(2), when(8)
  real(8) :: heating = 0.5
  logical :: there
  namelist /run/ days, heating
  call random_seed(size=n)
  call random_seed(put=[(i, i = 1, n)])
  open(10, file='run.nml'); write(10, run); rewind(10); read(10, run); close(10)
  open(11, file='ring.bin', access='direct', recl=800)
  open(12, status='scratch', form='unformatted')
  call system_clock(ticks(1))
  do i = 1, days
    call advance(i, forcing)
  end do
  call system_clock(ticks(2))
  call date_and_time(values=when)
  backspace(12); backspace(12); read(12) n; endfile(12)
  inquire(file='ring.bin', exist=there, size=i)
  print *, n, i, there, total, ticks(2) >= ticks(1), when(1) >= 2000
contains
  real(8) function forcing(step)
    integer :: step
    forcing = heating*step + n
  end function
end program
