! One year of Lorenz's 1996 model: model MEMBER STEPS
! It starts from restart.bin if that is there, and leaves that file and a history.
program model
  implicit none
  integer, parameter :: n = 400
  real(8) :: x(n)
  integer :: member, steps, year, step, i
  logical :: is_there
  character(32) :: word

  call get_command_argument(1, word)
  read (word, *) member
  call get_command_argument(2, word)
  read (word, *) steps
  year = 0
  x = [(8 + sin(0.37d0 * i + member), i = 1, n)]
  inquire (file='restart.bin', exist=is_there)
  open (10, file='restart.bin', access='stream')
  if (is_there) read (10) year, x

  do step = 1, steps
    x = x + 0.002d0 * ((cshift(x, 1) - cshift(x, -2)) * cshift(x, -1) - x + 8)
  end do

  rewind (10)
  write (10) year + 1, x
  write (word, '(a, i0)') 'history.', year
  open (11, file=word, access='stream')
  write (11) x
  print '(a, i0, a, i0, es25.16)', 'member ', member, ', year ', year, sum(x) / n
end program
