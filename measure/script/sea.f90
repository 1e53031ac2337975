! Heat that is carried and mixed on a grid of half a degree. It writes 48 fields, 50 MB, in the format that cdo calls SERVICE.
program sea
  implicit none
  integer, parameter :: nx = 720, ny = 360, fields = 48
  real(8) :: t(0:nx+1, 0:ny+1), u(nx, ny), kappa
  integer :: steps, field, n, i, j
  namelist /run/ kappa, steps
  open(10, file='input.nml', status='old'); read(10, nml=run); close(10)
  do j = 0, ny + 1
    t(:, j) = [(15 + 10*cos(0.02d0*j) + sin(0.05d0*i)*cos(0.07d0*j), i = 0, nx + 1)]
  end do
  open(11, file='sst.srv', form='unformatted')
  do field = 1, fields
    do n = 1, steps
      t(0, :) = t(nx, :); t(nx+1, :) = t(1, :)
      do j = 1, ny
        do i = 1, nx
          u(i, j) = kappa*(t(i-1, j) + t(i+1, j) + t(i, j-1) + t(i, j+1) - 4*t(i, j)) - 0.1d0*(t(i, j) - t(i-1, j))
        end do
      end do
      t(1:nx, 1:ny) = t(1:nx, 1:ny) + u
    end do
    write(11) 103, 0, (2000 + field)*10000 + 101, 0, nx, ny, 0, 0
    write(11) real(t(1:nx, 1:ny), 4)
  end do
end program
