// Fuzzes what ranks can write to their engine.
#include "fuzz/subject.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tidelock::fuzz::Subject;
  Subject subject(data, size);
  subject.run(
      [&] { subject.send(subject.input.record(subject.input.below(Subject::kLocalRanks))); });
  subject.machine.snapshot();
  return 0;
}
