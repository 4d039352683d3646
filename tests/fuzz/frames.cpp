// Fuzzes the stream from another engine: damaged frames, and sound ones around damaged records.
#include "fuzz/subject.hpp"
#include "protocol/link/reassembly.hpp"

namespace tidelock::fuzz {
namespace {

constexpr MachineId kPeer = 1;

std::vector<std::byte> sound_frame(Subject& subject, std::uint64_t sequence) {
  std::vector<std::byte> bytes(sizeof(protocol::FrameHeader));
  for (int left = subject.input.ConsumeIntegralInRange(0, 4); left > 0; --left) {
    const wire::Record record = subject.input.record(Subject::kLocalRanks + subject.input.below(3));
    const std::size_t start = bytes.size();
    bytes.resize(start + wire::record_bytes(record.body.size()));
    std::ranges::copy(record.body, wire::start_record(&bytes[start], record.header));
  }
  const auto flags = subject.input.ConsumeIntegral<std::uint8_t>();
  const std::int64_t now = subject.machine.clock().now().real.count();
  wire::put(bytes.data(), protocol::FrameHeader{.payload_bytes = static_cast<std::uint32_t>(
                                                    bytes.size() - sizeof(protocol::FrameHeader)),
                                                .link_generation = subject.input.rarely(),
                                                .sequence = sequence,
                                                .acked = flags & 15U,
                                                .stamp = now,
                                                .echo = now,
                                                .promise = !subject.input.rarely(),
                                                .probe = static_cast<std::uint8_t>(flags & 32U),
                                                .crowded = static_cast<std::uint8_t>(flags & 64U),
                                                .arrived = flags & 31U});
  return bytes;
}

void feed(protocol::Machine& machine, protocol::Reassembly& input, Bytes bytes) {
  while (!bytes.empty()) {
    const MutableBytes space = input.space();
    const std::size_t count = std::min(space.size(), bytes.size());
    std::ranges::copy(bytes.first(count), space.begin());
    bytes = bytes.subspan(count);
    const auto frames = input.filled(count);
    if (!frames) {
      input = {};
      return;
    }
    machine.data().input().receive(machine.turn(), {kPeer, 0}, *frames);
  }
}

}  // namespace
}  // namespace tidelock::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidelock::fuzz;
  Subject subject(data, size);
  std::uint64_t sequence = 0;
  tidelock::protocol::Reassembly input;
  subject.run([&] {
    std::vector<std::byte> frame = sound_frame(subject, ++sequence);
    if (subject.input.rarely()) subject.input.damage(frame);
    feed(subject.machine, input, frame);
  });
  return 0;
}
