// An array of counts or displacements, as either the plain or the large-count form passes it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidelock::api {

class IntArray {
 public:
  IntArray() = default;
  IntArray(const int* elements) : elements_(elements) {}
  IntArray(const std::int64_t* elements) : elements_(elements), wide_(true) {}

  std::int64_t operator[](std::size_t index) const {
    return wide_ ? static_cast<const std::int64_t*>(elements_)[index]
                 : static_cast<const int*>(elements_)[index];
  }
  // False if the program passed a null pointer.
  explicit operator bool() const { return elements_ != nullptr; }

 private:
  const void* elements_ = nullptr;
  bool wide_ = false;
};

}  // namespace tidelock::api
