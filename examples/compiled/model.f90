! One year of a two-layer energy balance, with the habits of a large model: it works in the current
! directory, under fixed names.
!   Reads   model.nml, and restart_in.bin unless the namelist asks for a cold start
!   Writes  history.txt (a row for each month), restart_out.bin, and a log on standard output
program model
  implicit none
  integer, parameter :: steps = 500000  ! In a month.
  real(8), parameter :: dt = 1d0 / 12 / steps  ! Years.
  real(8) :: feedback, mixing, co2, surface = 0, deep = 0, forcing, uptake
  integer :: year, month, step, unit
  logical :: cold_start
  namelist /run/ year, cold_start, co2, feedback, mixing

  open (newunit=unit, file='model.nml', status='old', action='read')
  read (unit, nml=run)
  close (unit)
  if (feedback <= 0) error stop 'feedback must be positive'
  if (.not. cold_start) then
    open (newunit=unit, file='restart_in.bin', status='old', action='read', form='unformatted')
    read (unit) surface, deep
    close (unit)
  end if

  forcing = 5.35d0 * log(co2 / 280)
  open (newunit=unit, file='history.txt', status='replace')
  do month = 1, 12
    do step = 1, steps
      uptake = mixing * (surface - deep)
      surface = surface + dt * (forcing - feedback * surface - uptake) / 7.3d0
      deep = deep + dt * uptake / 106
    end do
    write (unit, '(i4, 2es25.16)') month, surface, deep
  end do
  close (unit)

  open (newunit=unit, file='restart_out.bin', status='replace', form='unformatted')
  write (unit) surface, deep
  close (unit)
  print '(a, i0, a, f8.4, a)', 'Year ', year, ' ends ', surface, ' K warmer'
end program
