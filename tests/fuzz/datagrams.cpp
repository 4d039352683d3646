// Fuzzes the datagrams of another engine, after their proof has been checked.
#include "fuzz/subject.hpp"
#include "protocol/cluster/datagram.hpp"

namespace tidelock::fuzz {
namespace {

using namespace protocol::cluster;  // NOLINT(google-build-using-namespace)

WorldChanges sound_changes(Input& input) {
  WorldChanges changes;
  const WorldId some{input.below(4U)};
  if (input.ConsumeBool()) {
    const SlotRun run{input.below(3U), SlotId{input.below(3U)}, input.below(3U)};
    changes.starts.push_back(
        {input.below(8U), input.rarely() ? std::optional(some) : std::nullopt, {run}});
  }
  if (input.rarely()) changes.ends.push_back({some, 1, "why"});
  return changes;
}

Datagram sound_datagram(Input& input, Time running) {
  const auto machine = [&] { return input.below(Subject::kMachines); };
  const auto many = [&] { return MachineSet(Subject::kMachines, input.below(1 << 16)); };
  const auto few = [&] {
    return input.rarely() ? many() & many() : MachineSet(Subject::kMachines);
  };
  const Time clock = running + input.below(12) * 1s;
  switch (input.below(8)) {
    case 0:
      return {.heartbeat =
                  Heartbeat{clock.count(), static_cast<Beat>(clock / kBeat), input.rarely(),
                            input.below(3), input.below(4), 0,
                            std::vector(Subject::kMachines, input.below<std::uint8_t>(256))}};
    case 1:
      return {.ballot = ViewProposal{
                  input.below(3), input.below<std::uint64_t>(3) << 32 | machine(),
                  input.ConsumeBool(), input.below(3), few(), many(), few(), sound_changes(input)}};
    case 2:
      return {.view = View{input.below(3), few(), few()}};
    case 3:
      return {.news = NewsBatch{input.below(3),
                                {{input.below<NewsItem::Kind>(4), machine(),
                                  std::uint64_t{machine()} << 32 | input.below(4)}}}};
    case 4:
      return {.progress = WorldProgress{input.ConsumeBool(), input.rarely(), input.rarely(),
                                        input.rarely(), machine(), input.rarely(), input.rarely(),
                                        machine(), input.below<std::int32_t>(300), many(), many(),
                                        input.rarely()
                                            ? std::optional(LostMachine{machine(), input.rarely()})
                                            : std::nullopt}};
    case 5:
      return {.view = View{input.below(6), few(), few(), input.below(4), sound_changes(input)}};
    case 6: {
      WorldReport report{
          {.initialized = input.ConsumeBool(), .finalized = many(), .ended = many()}};
      if (input.rarely()) report.abort = {.origin = machine(), .status = 1};
      const NewsItem item{
          .kind = NewsItem::Kind::kWorld, .subject = input.below(3), .report = encode(report)};
      return {.news = NewsBatch{.items = {item}}};
    }
    default:
      return {.notice = VerdictNotice{clock.count(), machine(), input.rarely(), input.rarely(), 1,
                                      "why", input.rarely()}};
  }
}

}  // namespace
}  // namespace tidelock::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidelock::fuzz;
  Subject subject(data, size);
  subject.run([&] {
    std::vector<std::byte> bytes =
        encode(sound_datagram(subject.input, subject.machine.clock().now().running));
    subject.input.damage(bytes);
    if (const auto datagram = decode(bytes, subject.directory)) {
      const std::vector<std::byte> again = encode(*datagram);
      insist(encode(decode(again, subject.directory).value()) == again);
    }
    const auto stamp = subject.input.ConsumeIntegral<std::int64_t>();
    bytes.insert(bytes.begin(), tidelock::wire::bytes_of(stamp).begin(),
                 tidelock::wire::bytes_of(stamp).end());
    subject.machine.datagram(subject.input.below(Subject::kMachines), bytes);
  });
  return 0;
}
