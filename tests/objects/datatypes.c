// Datatype calls that the random test does not reach: decoding, huge types, external32, misuse.
#include <limits.h>
#include <string.h>

#include "harness/check.h"

static void decoding(void) {
  MPI_Datatype column, outer, found;
  MPI_Type_vector(3, 1, 5, MPI_INT, &column);
  MPI_Type_create_hvector_c(2, 1, 64, column, &outer);
  MPI_Type_free(&column);

  MPI_Count integers, addresses, large, types, counts[3];
  int combiner, plain[3];
  MPI_Type_get_envelope_c(outer, &integers, &addresses, &large, &types, &combiner);
  CHECK(integers == 0 && addresses == 0 && large == 3 && types == 1);
  CHECK_EQ(combiner, MPI_COMBINER_HVECTOR);
  MPI_Type_get_contents_c(outer, 0, 0, 3, 1, NULL, NULL, counts, &column);
  CHECK(counts[0] == 2 && counts[1] == 1 && counts[2] == 64);
  CHECK_CLASS(MPI_Type_get_contents(column, 2, 0, 1, plain, NULL, &found), MPI_ERR_ARG);
  CHECK_MPI(MPI_Type_get_contents(column, 3, 0, 1, plain, NULL, &found));
  CHECK(plain[0] == 3 && plain[1] == 1 && plain[2] == 5 && found == MPI_INT);
  CHECK_MPI(MPI_Type_free(&column));
  CHECK_MPI(MPI_Type_free(&outer));

  MPI_Datatype kind, again;
  MPI_Type_create_f90_real(10, MPI_UNDEFINED, &kind);
  MPI_Type_create_f90_real(10, MPI_UNDEFINED, &again);
  double sum = 1, term = 2;
  CHECK_MPI(MPI_Reduce_local(&term, &sum, 1, kind, MPI_SUM));
  CHECK(kind == again && sum == 3);
  MPI_Type_match_size(MPI_TYPECLASS_COMPLEX, 16, &found);
  CHECK(found == MPI_COMPLEX16);
  MPI_Type_get_value_index(MPI_SHORT, MPI_INT, &found);
  CHECK(found == MPI_SHORT_INT);
}

// Listing these blocks one by one would take terabytes.
static void huge_types(void) {
  MPI_Datatype many, too_many;
  const MPI_Count blocks = 1LL << 40;
  CHECK_MPI(MPI_Type_vector_c(blocks, 2, 3, MPI_SHORT_INT, &many));
  MPI_Count size;
  int small_size;
  MPI_Type_size_c(many, &size);
  MPI_Type_size(many, &small_size);
  CHECK_EQ(size, 12 * blocks);
  CHECK_EQ(small_size, MPI_UNDEFINED);
  CHECK_CLASS(MPI_Type_contiguous(INT_MAX, many, &too_many), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Pack_size_c(blocks, many, MPI_COMM_WORLD, &size), MPI_ERR_COUNT);
  MPI_Type_free(&many);
}

static void external32(void) {
  struct Record {
    long number;
    long double real;
  } record = {-2, 1.5L}, back = {0, 0};
  MPI_Datatype type;
  MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 16},
                         (MPI_Datatype[]){MPI_LONG, MPI_LONG_DOUBLE}, &type);
  MPI_Type_commit(&type);
  const unsigned char expected[20] = {0xff, 0xff, 0xff, 0xfe, 0x3f, 0xff, 0x80};
  unsigned char bytes[20];
  MPI_Aint position = 0;
  CHECK_MPI(MPI_Pack_external("external32", &record, 1, type, bytes, 20, &position));
  CHECK(position == 20 && memcmp(bytes, expected, 20) == 0);
  position = 0;
  CHECK_MPI(MPI_Unpack_external("external32", bytes, 20, &position, &back, 1, type));
  CHECK(back.number == -2 && back.real == 1.5L);
  record.number = 1L << 40;
  position = 0;
  CHECK_CLASS(MPI_Pack_external("external32", &record, 1, type, bytes, 20, &position),
              MPI_ERR_CONVERSION);
  MPI_Type_free(&type);

  // The real part of a complex number stays first.
  position = 0;
  CHECK_MPI(MPI_Pack_external("external32", "\1\2\3\4", 1, MPI_COMPLEX4, bytes, 20, &position));
  CHECK(position == 4 && memcmp(bytes, "\2\1\4\3", 4) == 0);
}

static void misuse(void) {
  MPI_Datatype type, other = MPI_INT;
  int data[4] = {1, 2, 3, 4}, out[4] = {0}, position = 0, size;
  CHECK_CLASS(MPI_Type_free(&other), MPI_ERR_TYPE);
  CHECK_CLASS(MPI_Type_contiguous(-1, MPI_INT, &type), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Type_size(MPI_DATATYPE_NULL, &size), MPI_ERR_TYPE);
  CHECK_CLASS(MPI_Type_size((MPI_Datatype)data, &size), MPI_ERR_TYPE);
  CHECK_CLASS(
      MPI_Type_create_subarray(1, (int[]){4}, (int[]){3}, (int[]){2}, MPI_ORDER_C, MPI_INT, &type),
      MPI_ERR_ARG);
  MPI_Type_contiguous(4, MPI_INT, &type);
  CHECK_CLASS(MPI_Pack(data, 1, type, out, 16, &position, MPI_COMM_WORLD), MPI_ERR_TYPE);
  MPI_Type_commit(&type);
  CHECK_CLASS(MPI_Pack(data, 1, type, out, 15, &position, MPI_COMM_WORLD), MPI_ERR_TRUNCATE);
  CHECK_CLASS(MPI_Pack(NULL, 1, type, out, 16, &position, MPI_COMM_WORLD), MPI_ERR_BUFFER);
  CHECK(position == 0 && out[0] == 0);

  // A freed handle stays bad when a new type takes its place.
  MPI_Datatype stale = type;
  MPI_Type_free(&type);
  MPI_Type_contiguous(2, MPI_INT, &type);
  CHECK_CLASS(MPI_Type_size(stale, &size), MPI_ERR_TYPE);
  MPI_Type_free(&type);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  decoding();
  huge_types();
  external32();
  misuse();
  return MPI_Finalize();
}
