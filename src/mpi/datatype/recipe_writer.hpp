// Records a constructor's arguments for MPI_Type_get_contents, and hands out the new type.
#pragma once

#include <memory>

#include "mpi/binding/api.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi {

// Counts and addresses are listed as large counts if the constructor was called by its _c name.
class RecipeWriter {
 public:
  explicit RecipeWriter(int combiner) { recipe_.combiner = combiner; }

  RecipeWriter& integers(const int* values, std::int64_t n) {
    return append(recipe_.integers, values, n);
  }
  RecipeWriter& counts(api::IntArray values, std::int64_t n) {
    return large_ ? append(recipe_.large_counts, values, n) : append(recipe_.integers, values, n);
  }
  RecipeWriter& addresses(api::IntArray values, std::int64_t n) {
    return append(large_ ? recipe_.large_counts : recipe_.addresses, values, n);
  }
  RecipeWriter& integer(int value) { return integers(&value, 1); }
  RecipeWriter& count(std::int64_t value) { return counts(&value, 1); }
  RecipeWriter& address(std::int64_t value) { return addresses(&value, 1); }
  RecipeWriter& type(const Datatype& type) {
    recipe_.types.push_back(type.share());
    return *this;
  }

  MPI_Datatype publish(const std::shared_ptr<Datatype>& made) {
    made->recipe = std::move(recipe_);
    return new_handle(*made);
  }

 private:
  template <class T>
  RecipeWriter& append(std::vector<T>& list, api::IntArray values, std::int64_t n) {
    for (std::int64_t i = 0; i < n; ++i) list.push_back(static_cast<T>(values[i]));
    return *this;
  }

  Recipe recipe_;
  bool large_ = api::large_count_form;
};

}  // namespace tidelock::mpi
