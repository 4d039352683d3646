! The datatypes of selected kinds have the compiler's sizes.
program kinds
  use mpi
  implicit none
  real(selected_real_kind(3)) :: small
  real(selected_real_kind(2, 30)) :: wide
  real(selected_real_kind(3, 5)) :: single
  complex(selected_real_kind(3)) :: pair
  integer :: datatype, error

  call MPI_Init(error)
  call MPI_Type_create_f90_real(3, MPI_UNDEFINED, datatype, error)
  call has_bits(storage_size(small))
  call MPI_Type_create_f90_real(2, 30, datatype, error)
  call has_bits(storage_size(wide))
  call MPI_Type_create_f90_real(3, 5, datatype, error)
  call has_bits(storage_size(single))
  call MPI_Type_create_f90_complex(3, MPI_UNDEFINED, datatype, error)
  call has_bits(storage_size(pair))
  call MPI_Finalize(error)

contains

  subroutine has_bits(bits)
    integer, intent(in) :: bits
    integer :: bytes

    call MPI_Type_size(datatype, bytes, error)
    call check(8*bytes == bits, 'size of a selected kind')
  end subroutine
end program
