! One year of an energy-balance model. Each rank has a band of latitudes, and a restart file.
program model
  use mpi
  implicit none
  integer, parameter :: cells = 72, steps = 20000
  real(8), parameter :: width = 2d0 / cells, capacity = 9.8d0
  real(8) :: diffusion, co2, flux(0:cells)
  real(8), allocatable :: t(:), x(:), albedo(:), whole(:)
  logical :: cold_start
  integer :: rank, ranks, south, north, n, i, step, error
  character(32) :: restart
  namelist /run/ diffusion, co2, cold_start

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  call mpi_comm_size(mpi_comm_world, ranks, error)
  if (mod(cells, ranks) /= 0) error stop 'the number of ranks must divide 72'
  n = cells / ranks
  south = merge(mpi_proc_null, rank - 1, rank == 0)
  north = merge(mpi_proc_null, rank + 1, rank == ranks - 1)
  open (10, file='model.nml', status='old', action='read')
  read (10, run)

  allocate (t(0:n + 1), whole(cells))
  x = [(-1 + (rank * n + i - 0.5d0) * width, i=1, n)]  ! The sine of the latitude.
  t = 0
  t(1:n) = 28 - 40 * x**2
  write (restart, '(a, i3.3)') 'restart.', rank
  open (11, file=restart, form='unformatted')
  if (.not. cold_start) read (11) t

  do step = 1, steps
    if (mod(step, 100) == 1) then
      call shift(t(n), north, t(0), south)
      call shift(t(1), south, t(n + 1), north)
    end if
    flux(0:n) = [((1 - (-1 + (rank * n + i) * width)**2) * (t(i + 1) - t(i)), i=0, n)]
    albedo = merge(0.62d0, 0.3d0, t(1:n) < -10)
    t(1:n) = t(1:n) + (340 * (1.24d0 - 0.72d0 * x**2) * (1 - albedo) - 210 - 2 * t(1:n) &
      + 5.35d0 * log(co2 / 280) + diffusion * (flux(1:n) - flux(0:n - 1)) / width**2) &
      / capacity / steps
  end do

  rewind (11)
  write (11) t
  call mpi_gather(t(1:n), n, mpi_real8, whole, n, mpi_real8, 0, mpi_comm_world, error)
  if (rank == 0) then
    open (12, file='history.txt')
    write (12, '(es24.16)') whole
  end if
  call mpi_finalize(error)

contains

  subroutine shift(sent, to, received, from)
    real(8) :: sent, received
    integer :: to, from
    call mpi_sendrecv(sent, 1, mpi_real8, to, 0, received, 1, mpi_real8, from, 0, &
                      mpi_comm_world, mpi_status_ignore, error)
  end subroutine
end program
