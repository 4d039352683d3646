// Turns a fuzzer's bytes into records. Raw bytes alone never get past the first checks, so most
// records start out sound, and are then damaged in a few places.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <vector>

#include "wire/control.hpp"
#include "wire/rma.hpp"

namespace tidelock::fuzz {

class Input : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  template <class T = std::uint32_t>
  T below(std::uint32_t limit) {
    return static_cast<T>(ConsumeIntegralInRange<std::uint32_t>(0, limit - 1));
  }
  bool rarely() { return below(8) == 7; }

  void damage(std::vector<std::byte>& bytes) {
    while (rarely() && !bytes.empty()) {
      const auto noise = ConsumeBytes<std::byte>(1 + below(8));
      const std::size_t at = below(bytes.size());
      std::copy_n(noise.begin(), std::min(noise.size(), bytes.size() - at), &bytes[at]);
    }
    if (rarely()) bytes.resize(below(bytes.size() + 16));
    bytes.shrink_to_fit();
  }

  // Its body stays valid until the next call.
  wire::Record record(Rank source) {
    body_.clear();
    wire::Kind kind = sound_body();
    damage(body_);
    if (rarely()) kind = below<wire::Kind>(32);
    const Rank destination = rarely() ? below(32) : below(2);
    return {{.body_bytes = static_cast<std::uint32_t>(body_.size()),
             .kind = kind,
             .source = source,
             .destination = destination},
            body_};
  }

 private:
  template <wire::Plain T>
  void append(const T& value) {
    body_.resize(body_.size() + sizeof value);
    wire::put(&body_[body_.size() - sizeof value], value);
  }

  template <wire::Plain Body>
  wire::Kind start(const Body& body) {
    append(body);
    return Body::kKind;
  }

  wire::Kind operation(wire::EpochId epoch) {
    const wire::Operation head{epoch,
                               1 + below(2),
                               below<wire::Action>(6),
                               below<Element>(static_cast<int>(Element::kCount)),
                               below<Operator>(static_cast<int>(Operator::kCount)),
                               rarely()};
    append(head);
    std::int64_t bytes = 0;
    for (std::uint32_t i = 0; i < head.runs; ++i) {
      const Run run{below(52), 4 + 4 * below(4), 1 + below(3), below<std::int64_t>(33) - 16};
      append(run);
      bytes += run.bytes();
    }
    if (head.action == wire::Action::kGet || head.action == wire::Action::kCheck) bytes = 0;
    if (head.action == wire::Action::kCompareSwap) bytes *= 2;
    body_.resize(body_.size() + bytes, below<std::byte>(256));
    return head.kKind;
  }

  wire::Kind sound_body() {
    const wire::EpochId epoch = below(2);
    const ContextId window = rarely();
    switch (below(20)) {
      case 0:
      case 1:
      case 2:
        return start(wire::Lock{epoch, window, below(4), rarely(), below<wire::Mode>(4), rarely()});
      case 3:
      case 4:
        return start(wire::Sync{epoch, below(8), below<wire::Purpose>(4)});
      case 5:
        return start(wire::Confirm{epoch, below(8), below(4)});
      case 6:
        return start(wire::Restored{epoch});
      case 7:
        return start(wire::Query{epoch, 1, window, below<wire::Topic>(2)});
      case 8:
        return ConsumeBool() ? start(wire::Revoke{epoch}) : start(wire::RevokeDone{epoch});
      case 9:
        return start(wire::OriginState{below<wire::Condition>(3)});
      case 10:
        return rarely() ? start(wire::Withdraw{window})
                        : start(wire::Expose{window, below<wire::Backing>(3), 0, below(64)});
      case 11:
        return start(wire::ReadRegions{window});
      default:
        return operation(epoch);
    }
  }

  std::vector<std::byte> body_;
};

}  // namespace tidelock::fuzz
