#include "protocol/health/cores.hpp"

namespace tidelock::protocol::health {
namespace {

// Stand-ins and containers may share cores, and what the job's own machines use is no other work.
double other_work(const CoreReading& reading, const std::vector<Vitals>& neighbours,
                  bool knows_all) {
  std::uint64_t cores = reading.cores;
  double other = -reading.used;
  for (const Vitals& neighbour : neighbours) {
    if (neighbour.kernel != reading.kernel) continue;
    if (!knows_all) return 0;  // machines of which this one hears nothing may share its cores
    if ((neighbour.cores & reading.cores) == 0) continue;
    cores |= neighbour.cores;
    other -= neighbour.core_percent / 100.0;
  }
  for (std::size_t bit = 0; bit < CoreReading::kBits; ++bit) {
    if ((cores >> bit & 1) != 0) other += reading.busy[bit];
  }
  return other;
}

}  // namespace

double CoreReading::busy_share() const {
  double sum = 0;
  for (std::size_t bit = 0; bit < kBits; ++bit) sum += (cores >> bit & 1) != 0 ? busy[bit] : 0;
  return sum / static_cast<double>(core_count);
}

// A hypervisor also takes time whenever an idle core wakes. Only a quota leaves wanted cores idle.
bool CoreReading::wants_all_cores() const {
  const double nearly_all = 0.85 * static_cast<double>(std::min(ranks, core_count));
  return running + waiting >= nearly_all &&
         (quota || busy_share() * static_cast<double>(core_count) >= nearly_all);
}

void describe_cores(const CoreReading& reading, const std::vector<Vitals>& neighbours,
                    bool knows_all, Vitals& own) {
  const auto count = static_cast<double>(reading.core_count);
  const double wanted = std::clamp(static_cast<double>(reading.ranks), 1.0, count);
  own.kernel = reading.kernel;
  own.cores = reading.cores;
  own.core_percent =
      static_cast<std::uint16_t>(std::clamp<double>(100 * reading.used, 0, UINT16_MAX));
  own.stops = thousandths(reading.stopped);
  own.quota = thousandths(1 - reading.quota.value_or(wanted) / wanted);
  own.other_work = thousandths(other_work(reading, neighbours, knows_all) / count);
}

}  // namespace tidelock::protocol::health
