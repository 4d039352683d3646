// external32 is big-endian, with 4-byte longs, 2-byte wide characters and IEEE quadruples.
#include "mpi/datatype/external32.hpp"

#include <bit>
#include <cstring>

namespace tidelock::mpi {
namespace {

static_assert(std::endian::native == std::endian::little);

// One value, or one half of a complex value.
struct Number {
  std::int64_t native_size;
  std::int64_t external_size;
  bool is_signed;
  bool long_double;
};

Number number_of(const Datatype& scalar) {
  const std::int64_t size = scalar.alignment;
  const bool is_long = scalar.handle == MPI_LONG || scalar.handle == MPI_UNSIGNED_LONG;
  return {size, is_long || scalar.handle == MPI_WCHAR ? size / 2 : size, scalar.handle == MPI_LONG,
          scalar.element == Element::kLongDouble || scalar.element == Element::kComplexLongDouble};
}

template <class Visit>
void for_each_number(const Datatype& type, std::int64_t count, Visit& visit) {
  if (type.size == 0) return;
  if (type.parts.empty()) {
    const Number number = number_of(type);
    for (std::int64_t left = count * type.size; left > 0; left -= number.native_size) visit(number);
    return;
  }
  for (std::int64_t item = 0; item < count; ++item) {
    for (const auto& part : type.parts) for_each_number(*part.type, part.count, visit);
  }
}

using Value = std::array<std::byte, 16>;

template <class From, class To>
void convert(Value& value) {
  From from;
  std::memcpy(&from, value.data(), sizeof from);
  const auto to = static_cast<To>(from);
  std::memcpy(value.data(), &to, sizeof to);
}

// Fills the bytes that the external form leaves out.
void extend(Value& value, const Number& number) {
  const bool negative = number.is_signed && value[number.external_size - 1] >= std::byte{0x80};
  std::fill(value.begin() + number.external_size, value.begin() + number.native_size,
            negative ? std::byte{0xff} : std::byte{0});
}

}  // namespace

std::int64_t external32_size(const Datatype& type) {
  if (type.size > 0 && type.parts.empty()) {
    const Number number = number_of(type);
    return type.size / number.native_size * number.external_size;
  }
  std::int64_t size = 0;
  for (const auto& part : type.parts) size += part.count * external32_size(*part.type);
  return size;
}

void to_external32(const Datatype& type, std::int64_t count, const std::byte* packed,
                   std::byte* external) {
  auto write = [&](const Number& number) {
    Value value{};
    std::copy_n(packed, number.native_size, value.begin());
    extend(value, number);
    if (!std::equal(packed, packed + number.native_size, value.begin())) {
      throw Error(MPI_ERR_CONVERSION,
                  "a value does not fit in the {} bytes that external32 gives it",
                  number.external_size);
    }
    if (number.long_double) convert<long double, Float128>(value);
    external = std::reverse_copy(value.begin(), value.begin() + number.external_size, external);
    packed += number.native_size;
  };
  for_each_number(type, count, write);
}

void from_external32(const Datatype& type, std::int64_t count, const std::byte* external,
                     std::byte* packed) {
  auto read = [&](const Number& number) {
    Value value{};
    std::reverse_copy(external, external + number.external_size, value.begin());
    extend(value, number);
    if (number.long_double) convert<Float128, long double>(value);
    packed = std::copy_n(value.begin(), number.native_size, packed);
    external += number.external_size;
  };
  for_each_number(type, count, read);
}

}  // namespace tidelock::mpi
