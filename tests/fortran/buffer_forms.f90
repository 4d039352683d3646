! Whatever a compiler may make a descriptor for is sent as Fortran orders it.
program buffer_forms
  use mpi_f08
  implicit none
  type box
    integer, allocatable :: values(:)
  end type
  type pair
    integer :: first, second
  end type
  integer, parameter :: table(2, 2) = reshape([1, 2, 3, 4], [2, 2])
  integer, target :: a(2, 2)
  integer, allocatable :: grown(:), moved(:)
  integer, pointer :: flat(:)
  class(*), allocatable :: anything(:)
  class(pair), allocatable :: pairs(:)
  character(:), allocatable :: words(:)
  type(box) :: boxed
  type(pair) :: plain(2)
  integer :: got(4), n, i

  call MPI_Init()
  a = table
  n = 4
  grown = [1, 2]
  grown = [grown, 3, 4]
  boxed = box(grown)
  flat(0:3) => a
  plain = [pair(1, 2), pair(3, 4)]
  allocate (anything, source=grown)
  allocate (pairs, source=plain)
  words = ['abcd', 'efgh', 'ijkl']

  call MPI_Allgather(table(2, :), 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([2, 4], 'row of a constant')
  call MPI_Allgather(transpose(a), 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([1, 3, 2, 4], 'transpose')
  call MPI_Allgather(a + 1, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([2, 3, 4, 5], 'expression')
  call MPI_Allgather(pack(a, a > 2), 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([3, 4], 'result of an intrinsic')
  call MPI_Allgather(counted(), 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([1, 2, 3, 4], 'allocatable result')
  call MPI_Allgather(second_row(), 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([2, 4], 'pointer result')
  call MPI_Allgather([(i, i=n, 1, -1)], 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([4, 3, 2, 1], 'constructor')
  call MPI_Allgather(grown([4, 1]), 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([4, 1], 'vector subscript')
  call move_alloc(grown, moved)
  call MPI_Allgather(moved, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([1, 2, 3, 4], 'moved allocation')
  call MPI_Allgather(boxed%values(2::2), 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([2, 4], 'allocatable component')
  call MPI_Allgather(flat, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([1, 2, 3, 4], 'remapped pointer')
  call MPI_Allgather(plain%second, 2, MPI_INTEGER, got, 2, MPI_INTEGER, MPI_COMM_SELF)
  call expect([2, 4], 'component')
  call MPI_Allgather(plain(2:1:-1), 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([3, 4, 1, 2], 'derived type')
  call MPI_Allgather(words(1:3:2), 8, MPI_BYTE, got, 8, MPI_BYTE, MPI_COMM_SELF)
  call expect(transfer('abcdijkl', got), 'deferred length')
  call MPI_Allgather(pairs, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  call expect([1, 2, 3, 4], 'polymorphic')
  select type (anything)
  type is (integer)
    call MPI_Allgather(anything, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
  end select
  call expect([1, 2, 3, 4], 'selected type')
  call sized_by_caller(a)
  call MPI_F_sync_reg(MPI_BOTTOM)
  call MPI_F_sync_reg(boxed)
  call MPI_F_sync_reg(words)
  call MPI_F_sync_reg(pairs)
  call MPI_F_sync_reg(plain%second)
  call MPI_F_sync_reg(a(2, :))
  call check(all(a == table) .and. all(plain%second == [2, 4]) .and. words(3) == 'ijkl', 'syncs change nothing')
  deallocate (moved, anything, pairs, words, boxed%values)
  call MPI_Finalize()

contains

  function counted()
    integer, allocatable :: counted(:)
    counted = [(i, i=1, n)]
  end function

  function second_row()
    integer, pointer :: second_row(:)
    second_row => a(2, :)
  end function

  subroutine sized_by_caller(values)
    integer :: values(0:1, 0:*)
    call MPI_Allgather(values, 4, MPI_INTEGER, got, 4, MPI_INTEGER, MPI_COMM_SELF)
    call expect([1, 2, 3, 4], 'assumed size')
  end subroutine

  subroutine expect(values, what)
    integer, intent(in) :: values(:)
    character(*), intent(in) :: what
    call check(all(got(:size(values)) == values), what)
    got = 0
  end subroutine
end program
