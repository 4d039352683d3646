// The bytes of one window, as its target's engine reaches them.
#pragma once

#include <functional>
#include <memory>

#include "data/wide_copy.hpp"
#include "protocol/gate/gatekeeper.hpp"
#include "protocol/now.hpp"
#include "wire/origin_watch.hpp"

namespace tidelock::protocol {

class Memory {
 public:
  enum class Result : std::uint8_t {
    kDone,
    kFault,      // the program has unmapped the bytes
    kOwnerGone,  // the process has ended
  };

  struct Moved {
    Result result = Result::kDone;
    std::int64_t before_fault = 0;  // of the packed bytes, unless it is done
  };

  virtual ~Memory() = default;

  // Where the engine has the window mapped, if it can. Otherwise it uses the methods below.
  // The first call must have returned before another thread makes one.
  std::byte* base() {
    if (!sought_) [[unlikely]] {
      base_ = map();
      sought_ = true;
    }
    return base_;
  }

  // Whether the window is dynamic and has all these bytes. It learns of the latest changes first.
  virtual bool has_attached(std::span<const Run> /*runs*/) { return false; }

  // The first attached region that ends after `offset`, or an empty one beyond all offsets.
  virtual Stretch region_from(std::int64_t /*offset*/) { return Stretch::everything(); }

  // Has all the offsets that are in the window, or ever were.
  virtual Stretch ever_exposed() { return Stretch::everything(); }

  // The date of the latest region of shared memory among these offsets that may have taken the
  // place of a detached one. A region's date is the first `now` that is given for it.
  virtual Time reattached_by(const Stretch& /*offsets*/, Time /*now*/) { return kLongAgo; }
  // Holds all the regions of shared memory that have been detached since the last call, or that may
  // have taken the place of a detached one.
  virtual Stretch take_news_of_detached() { return {}; }
  // Holds those of the latter that lie among its reports, and are not the memory that was there.
  virtual Stretch take_news_of_replaced() { return {}; }
  // Its reports lie among these offsets. Shared memory there counts as exposed even once detached.
  virtual void follow_reports(const Stretch& /*offsets*/) {}

  // Whether some of its bytes are or were in a window that this server cannot compare with it:
  // another rank's, or one over a second mapping of them.
  virtual bool is_exposed_elsewhere() const { return false; }
  // Whether such a window can have some of its bytes.
  virtual bool may_have_aliases() { return false; }
  // They are all known once every window has had this call.
  virtual void look_for_aliases() {}
  // Also finds those that the program has mapped at addresses which the window already had.
  // Calls in a row for one rank's windows share `for_rank`, which starts empty.
  virtual void look_again(std::shared_ptr<void>& /*for_rank*/) { look_for_aliases(); }

  // Whether these bytes are known to be zeros that take no memory, as they would once read.
  virtual bool is_hole(std::int64_t /*offset*/, std::int64_t /*length*/) const { return false; }

  // Whether some of the window may be on a disk. Each operation then waits until is_at_hand() has
  // said yes to it, which it does by some later tick.
  virtual bool may_stall() { return false; }
  virtual bool is_at_hand(std::span<const Run> /*runs*/, bool /*writes*/) { return true; }

  // Whether each copy costs so much that short operations should share one. See row.hpp.
  virtual bool takes_rows() const { return false; }

  // These two copy between `runs`, which are within the window, and their packed bytes.
  virtual Result read(std::span<const Run> /*runs*/, std::byte* /*packed*/) {
    return Result::kFault;
  }
  virtual Moved write(std::span<const Run> /*runs*/, const std::byte* /*packed*/) {
    return {Result::kFault};
  }

  // As read() and write(), but for any window, and only for the thread that runs its server.
  Result load(std::span<const Run> runs, std::byte* packed) {
    if (base() == nullptr) return load_unmapped(runs, packed);
    gather(packed, base_, runs);
    return Result::kDone;
  }
  Moved store(std::span<const Run> runs, const std::byte* packed) {
    if (base() == nullptr) return store_unmapped(runs, packed);
    for (const Run& run : runs) {
      scatter_once(base_, run, packed);
      packed += run.bytes();
    }
    return {};
  }

  // A load that is no part of an operation.
  virtual Result inspect(std::span<const Run> runs, std::byte* packed) {
    return load(runs, packed);
  }

  // Null if local ranks cannot get there by themselves.
  virtual std::unique_ptr<GateSite> make_gate() { return nullptr; }

  // Called once writes are complete, so that the owner need not wake for each.
  std::function<void(wire::OriginBits)> on_written;
  std::shared_ptr<void> claim;  // of the host's, which ends with the window

 protected:
  explicit Memory(std::byte* base) : base_(base), sought_(base != nullptr) {}

 private:
  virtual std::byte* map() { return nullptr; }
  virtual Result load_unmapped(std::span<const Run> runs, std::byte* packed) {
    return read(runs, packed);
  }
  virtual Moved store_unmapped(std::span<const Run> runs, const std::byte* packed) {
    return write(runs, packed);
  }

  std::byte* base_;
  bool sought_;
};

}  // namespace tidelock::protocol
