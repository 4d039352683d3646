#include "protocol/disk/names.hpp"

#include <charconv>

#include "base/format.hpp"

namespace tidelock::protocol::disk {
namespace {

// The number after each dash, or zero.
std::array<std::uint32_t, 4> numbers_in(std::string_view name) {
  std::array<std::uint32_t, 4> numbers{};
  for (std::uint32_t& number : numbers) {
    const std::size_t dash = name.find('-');
    if (dash == std::string_view::npos) break;
    name.remove_prefix(dash + 1);
    std::from_chars(name.data(), name.data() + name.size(), number);
  }
  return numbers;
}

}  // namespace

std::string name_of(Tenure tenure) { return formatted("writer-{}-{}", tenure.job, tenure.term); }

std::string name_of(const PackId& pack) {
  return formatted("pack-{}-{}-{}-{}", pack.tenure.job, pack.tenure.term, pack.source, pack.number);
}

std::optional<Tenure> tenure_named(std::string_view name) {
  const auto numbers = numbers_in(name);
  const Tenure tenure{numbers[0], numbers[1]};
  return name_of(tenure) == name ? std::optional(tenure) : std::nullopt;
}

std::optional<PackId> pack_named(std::string_view name) {
  const auto numbers = numbers_in(name);
  const PackId pack{{numbers[0], numbers[1]}, numbers[2], numbers[3]};
  return name_of(pack) == name ? std::optional(pack) : std::nullopt;
}

}  // namespace tidelock::protocol::disk
