! An energy-balance model with ice. One run is one year, in the current directory.
! Reads basin.nml and restart_in.bin; writes history.bin and restart_out.bin.
! Its argument is the seconds to sleep, which stand for the physics that it lacks.
program basin
  use iso_c_binding, only: c_int
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
  integer :: year, nlat, nlon, month, step, j, u, history
  logical :: cold_start
  real(8) :: co2, feedback, diffusion, seconds, lat, sun
  real(8), allocatable :: t(:, :)
  real(8), parameter :: pi = acos(-1d0)
  character(32) :: word
  namelist /run/ year, nlat, nlon, cold_start
  namelist /physics/ co2, feedback, diffusion

  open (newunit=u, file='basin.nml', status='old', action='read')
  read (u, nml=run)
  read (u, nml=physics)
  close (u)
  allocate (t(nlon, nlat))
  if (cold_start) then
    t = spread([(10 + 2*sin(2*pi*j/nlon), j=1, nlon)], 2, nlat)
  else
    open (newunit=u, file='restart_in.bin', access='stream', status='old', action='read')
    read (u) t
    close (u)
  end if

  print '(a,i5,a,f8.2)', 'BASIN year', year, ' co2', co2
  open (newunit=history, file='history.bin', access='stream', status='replace')
  write (history) nlat, nlon
  do month = 1, 12
    do step = 1, 3
      do j = 1, nlat
        lat = pi*((j - 0.5d0)/nlat - 0.5d0)
        sun = 180 + 220*cos(lat) + 60*sin(lat)*sin(2*pi*month/12)
        t(:, j) = t(:, j) + 0.01d0*(sun*merge(0.55d0, 0.7d0, t(:, j) < -2) - 205 &
                                    - feedback*t(:, j) + 5.35d0*log(co2/280))
      end do
      t = t + diffusion*(cshift(t, 1, 1) + cshift(t, -1, 1) - 2*t)
    end do
    write (history) real(t, 4)
    print '(a,i3,a,f10.5)', 'month', month, ' mean', sum(t)/size(t)
  end do
  close (history)

  call get_command_argument(1, word)
  read (word, *) seconds
  if (usleep(int(seconds*1d6, c_int)) /= 0) error stop 'interrupted'
  open (newunit=u, file='restart_out.bin', access='stream', status='replace')
  write (u) t
  close (u)
  print '(a)', 'RUN COMPLETE'
end program
