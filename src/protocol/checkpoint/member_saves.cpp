#include "protocol/checkpoint/member_saves.hpp"

#include "base/format.hpp"
#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using disk::Name;

constexpr std::size_t kLongestMember = 24;

// Only a text that has been shortened has that length, so none is taken for another.
std::string shortened(const std::string& text, std::size_t length) {
  if (text.size() < length) return text;
  const std::string hash = formatted("~{:016x}", disk::checksum(std::as_bytes(std::span(text))));
  return text.substr(0, length - hash.size()) + hash;
}

// A member's name has no slash.
std::string prefix_for(const std::string& member) {
  return formatted("#{}/", shortened(member, kLongestMember));
}

std::string_view prefix_in(const Name& name) {
  return name.text().substr(0, name.text().find('/') + 1);
}

}  // namespace

bool shows_packs(disk::Files& files) try {
  return std::ranges::any_of(
      files.list(), [](const std::string& name) { return disk::pack_named(name).has_value(); });
} catch (const disk::FileError&) {
  return false;
}

Name MemberSaves::in_job(std::uint32_t member, const Name& own) const {
  if (own.text().empty()) return own;  // which stands for all of a rank's names
  return Name::of(shortened(prefix_for(members_.at(member)).append(own.text()), Name::kLongest));
}

void MemberSaves::retire(std::uint32_t member, IsRecorded is_recorded) {
  const std::string prefix = prefix_for(members_.at(member));
  const std::lock_guard lock(mutex_);
  retired_[prefix] = std::move(is_recorded);
  has_stale_ |= catalogued_.contains(prefix);
}

bool MemberSaves::is_retired(const Name& name) const {
  const std::lock_guard lock(mutex_);
  return retired_.contains(prefix_in(name));
}

std::vector<Name> MemberSaves::spent_in(const disk::Catalog& catalog) const {
  std::vector<Name> spent;
  for (const auto& [name, saves] : catalog.entries) {
    std::unique_lock lock(mutex_);
    const auto found = retired_.find(prefix_in(name));
    if (found == retired_.end()) continue;
    const IsRecorded is_recorded = found->second;
    lock.unlock();
    if (is_recorded()) spent.push_back(name);
  }
  return spent;
}

void MemberSaves::note_catalog(const disk::Catalog* catalog) {
  const std::lock_guard lock(mutex_);
  catalogued_.clear();
  has_stale_ = false;
  if (catalog == nullptr) return;
  for (const auto& [name, saves] : catalog->entries) {
    catalogued_.emplace(prefix_in(name));
    has_stale_ |= retired_.contains(prefix_in(name));
  }
}

void MemberSaves::await_catalog() {
  const std::lock_guard lock(mutex_);
  has_stale_ |= has_earlier_saves;
}

bool MemberSaves::has_stale() const {
  const std::lock_guard lock(mutex_);
  return has_stale_;
}

}  // namespace tidelock::protocol::checkpoint
