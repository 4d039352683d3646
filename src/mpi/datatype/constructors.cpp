// The constructors of derived datatypes, but for those that cut up arrays.
#include "mpi/datatype/builder.hpp"
#include "mpi/datatype/recipe_writer.hpp"

namespace tidelock::api {
using namespace mpi;
namespace {

std::shared_ptr<Datatype> vector_of(const Datatype& old, MPI_Count count, MPI_Count blocklength,
                                    std::int64_t stride_bytes) {
  const auto block = TypeBuilder().add(old, 0, blocklength).finish();
  return TypeBuilder().add(*block, 0, count, stride_bytes).finish();
}

// One length for every block.
struct SameLength {
  MPI_Count length;
  MPI_Count operator[](std::size_t /*block*/) const { return length; }
};

template <class Lengths>
std::shared_ptr<Datatype> blocks_of(const Datatype& old, MPI_Count count, Lengths lengths,
                                    IntArray displacements, std::int64_t unit) {
  check_count(count);
  TypeBuilder builder;
  for (MPI_Count i = 0; i < count; ++i) {
    builder.add(old, checked_product(displacements[i], unit), lengths[i]);
  }
  return builder.finish();
}

}  // namespace

void Type_contiguous(MPI_Count count, MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = TypeBuilder().add(old, 0, count).finish();
  *newtype = RecipeWriter(MPI_COMBINER_CONTIGUOUS).count(count).type(old).publish(made);
}

void Type_vector(MPI_Count count, MPI_Count blocklength, MPI_Count stride, MPI_Datatype oldtype,
                 MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = vector_of(old, count, blocklength, checked_product(stride, old.extent));
  RecipeWriter recipe(MPI_COMBINER_VECTOR);
  *newtype = recipe.count(count).count(blocklength).count(stride).type(old).publish(made);
}

void Type_create_hvector(MPI_Count count, MPI_Count blocklength, MPI_Count stride,
                         MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = vector_of(old, count, blocklength, stride);
  RecipeWriter recipe(MPI_COMBINER_HVECTOR);
  *newtype = recipe.count(count).count(blocklength).address(stride).type(old).publish(made);
}

void Type_indexed(MPI_Count count, IntArray lengths, IntArray displacements, MPI_Datatype oldtype,
                  MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = blocks_of(old, count, lengths, displacements, old.extent);
  RecipeWriter recipe(MPI_COMBINER_INDEXED);
  recipe.count(count).counts(lengths, count).counts(displacements, count);
  *newtype = recipe.type(old).publish(made);
}

void Type_create_hindexed(MPI_Count count, IntArray lengths, IntArray displacements,
                          MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = blocks_of(old, count, lengths, displacements, 1);
  RecipeWriter recipe(MPI_COMBINER_HINDEXED);
  recipe.count(count).counts(lengths, count).addresses(displacements, count);
  *newtype = recipe.type(old).publish(made);
}

void Type_create_indexed_block(MPI_Count count, MPI_Count blocklength, IntArray displacements,
                               MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = blocks_of(old, count, SameLength{blocklength}, displacements, old.extent);
  RecipeWriter recipe(MPI_COMBINER_INDEXED_BLOCK);
  *newtype =
      recipe.count(count).count(blocklength).counts(displacements, count).type(old).publish(made);
}

void Type_create_hindexed_block(MPI_Count count, MPI_Count blocklength, IntArray displacements,
                                MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = blocks_of(old, count, SameLength{blocklength}, displacements, 1);
  RecipeWriter recipe(MPI_COMBINER_HINDEXED_BLOCK);
  recipe.count(count).count(blocklength).addresses(displacements, count);
  *newtype = recipe.type(old).publish(made);
}

void Type_create_struct(MPI_Count count, IntArray lengths, IntArray displacements,
                        const MPI_Datatype* types, MPI_Datatype* newtype) {
  check_count(count);
  TypeBuilder builder;
  RecipeWriter recipe(MPI_COMBINER_STRUCT);
  recipe.count(count).counts(lengths, count).addresses(displacements, count);
  for (MPI_Count i = 0; i < count; ++i) {
    const Datatype& member = any_datatype_of(types[i]);
    builder.add(member, displacements[i], lengths[i]);
    recipe.type(member);
  }
  *newtype = recipe.publish(builder.finish_padded());
}

void Type_create_resized(MPI_Datatype oldtype, MPI_Count lb, MPI_Count extent,
                         MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = TypeBuilder().add(old).finish_resized(lb, extent);
  *newtype = RecipeWriter(MPI_COMBINER_RESIZED).address(lb).address(extent).type(old).publish(made);
}

void Type_dup(MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto made = TypeBuilder().add(old).finish();
  made->committed = old.committed;
  *newtype = MPI_DATATYPE_NULL;  // what a failed copy callback leaves
  old.attributes.copy_to(oldtype, made->attributes);
  *newtype = RecipeWriter(MPI_COMBINER_DUP).type(old).publish(made);
}

}  // namespace tidelock::api
