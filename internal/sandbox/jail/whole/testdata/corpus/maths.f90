! The maths library in loops, which gfortran hands to glibc's vector functions.
module m
  implicit none
  integer, parameter :: n = 64
  real(WIDTH) :: x(n), y(n), r(n, 18)
contains
  subroutine advance()
    x = x + 0.013
    r(:, 1) = log(x);   r(:, 2) = log10(x);  r(:, 3) = x**y
    r(:, 4) = exp(x);   r(:, 5) = sin(x);    r(:, 6) = cos(x)
    r(:, 7) = tan(x);   r(:, 8) = atan(x);   r(:, 9) = atan2(x, y)
    r(:, 10) = asin(x); r(:, 11) = acos(x);  r(:, 12) = tanh(x)
    r(:, 13) = sinh(x); r(:, 14) = erf(x);   r(:, 15) = hypot(x, y)
    r(:, 16) = sqrt(x); r(:, 17) = asinh(x); r(:, 18) = gamma(x)
  end subroutine
end module

program maths
  use m
  integer :: i
  x = [(0.7*i/n, i = 1, n)]
  y = [(3 - 4.5*i/n, i = 1, n)]
  do i = 1, 20
    call advance()
    print *, r
  end do
  stop ! which reports any exception that was raised, such as a division by zero
end program
