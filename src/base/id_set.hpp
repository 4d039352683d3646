// A set of ranks or machines that only grows, in one bit for each id up to its highest.
#pragma once

#include <cstdint>
#include <vector>

namespace tidelock {

class IdSet {
 public:
  bool contains(std::uint32_t id) const { return id < bits_.size() && bits_[id]; }
  std::uint32_t size() const { return size_; }

  // Returns whether it is new.
  bool insert(std::uint32_t id) {
    if (contains(id)) return false;
    if (id >= bits_.size()) bits_.resize(std::size_t{id} + 1);
    bits_[id] = true;
    ++size_;
    return true;
  }

 private:
  std::vector<bool> bits_;
  std::uint32_t size_ = 0;
};

}  // namespace tidelock
