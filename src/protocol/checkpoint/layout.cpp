#include "protocol/checkpoint/layout.hpp"

#include <numeric>

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;  // 2^64 over the golden ratio

// The same on every machine, which std::hash does not promise.
std::uint64_t hash(const Name& name) {
  std::uint64_t value = 0;
  for (const char letter : name.text()) {
    value = (value ^ value >> 32 ^ static_cast<unsigned char>(letter)) * kGolden;
  }
  return value;
}

// Takes the high bits of `fraction` for a part of `whole`.
std::uint64_t scale(std::uint64_t fraction, std::uint64_t whole) {
  return (fraction >> 32) * whole >> 32;
}

}  // namespace

Layout::Layout(const Job& job)
    : job_(job), by_machine_(job.machine_of.size()), place_(by_machine_.size()) {
  std::iota(by_machine_.begin(), by_machine_.end(), 0);
  std::ranges::stable_sort(by_machine_, {}, [&](Rank store) { return machine_of(store); });
  for (std::uint32_t i = 0; i < stores(); ++i) {
    place_[by_machine_[i]] = i;
    if (i == 0 || machine_of(by_machine_[i]) != machine_of(by_machine_[i - 1]))
      starts_.push_back(i);
  }
  starts_.push_back(stores());
  stride_ = scale(kGolden, machines());
  while (machines() > 1 && std::gcd(stride_, machines()) != 1) ++stride_;
}

std::size_t Layout::checkpoint_stores_beside(Rank store) const {
  const auto end = std::ranges::upper_bound(starts_, place_[store]);
  return *end - *std::prev(end);
}

Rank Layout::registrar(const Name& name, std::uint32_t term) const {
  const std::uint64_t value = hash(name);
  const std::size_t machine = (scale(value, machines()) + term * stride_) % machines();
  return by_machine_[starts_[machine] + (value >> 8) % (starts_[machine + 1] - starts_[machine])];
}

Rank Layout::opposite(Rank store) const {
  return by_machine_[(place_[store] + stores() / 2) % stores()];
}

bool Layout::share_domain(Rank one, Rank other) const {
  const std::size_t all = job_.machines.size();
  const std::size_t ahead = (all + machine_of(other) - machine_of(one)) % all;
  return ahead == 0 || std::min(ahead, all - ahead) < all / 4;
}

Rank Layout::draw_beside(Rank store, std::uint64_t draw) const {
  const auto end = std::ranges::upper_bound(starts_, place_[store]);
  const std::uint32_t start = *std::prev(end);
  return by_machine_[start + (place_[store] - start + draw) % (*end - start)];
}

}  // namespace tidelock::protocol::checkpoint
