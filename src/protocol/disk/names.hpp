// What the files of a checkpoint folder are called. No name that a program chooses is among them.
#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tidelock::protocol::disk {

// Who may replace the catalog. Each job that uses a folder has a higher number than the last, and
// its terms count the machines that it has lost in that role.
struct Tenure {
  std::uint32_t job = 0;
  std::uint32_t term = 0;

  auto operator<=>(const Tenure&) const = default;
};

struct PackId {
  static constexpr std::uint32_t kRepacked = 0;

  Tenure tenure;             // no other may add it to the catalog
  std::uint32_t source = 0;  // the machine that wrote it, from 1, or kRepacked
  std::uint32_t number = 0;

  auto operator<=>(const PackId&) const = default;
};

inline constexpr std::array kCatalogNames{"catalog-1", "catalog-2"};
// Starts the name under which a damaged copy of the catalog is kept.
inline constexpr std::string_view kDamagedPrefix = "damaged-catalog-";

// Of the folder in which that tenure prepares catalogs.
std::string name_of(Tenure tenure);
std::string name_of(const PackId& pack);
// These two give nothing for any other file's name.
std::optional<Tenure> tenure_named(std::string_view name);
std::optional<PackId> pack_named(std::string_view name);

}  // namespace tidelock::protocol::disk
