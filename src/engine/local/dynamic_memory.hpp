// A dynamic window: those parts of a program's memory that its log says are attached.
#pragma once

#include "engine/local/surveyor.hpp"
#include "engine/local/window_memory.hpp"
#include "protocol/rma/bounds.hpp"
#include "wire/regions.hpp"

namespace tidelock::engine {

class DynamicMemory final : public ProcessMemory {
 public:
  DynamicMemory(Gates& gates, Exposures& exposures, RankPort& owner, const wire::Expose& window,
                Mapping log);
  ~DynamicMemory() override { surveyor_->remove(log().written); }

  bool has_attached(std::span<const Run> runs) override;
  Stretch region_from(std::int64_t offset) override;
  Stretch ever_exposed() override;
  Time reattached_by(const Stretch& offsets, Time now) override;
  Stretch take_news_of_detached() override;
  Stretch take_news_of_replaced() override { return std::exchange(newly_replaced_, {}); }
  void follow_reports(const Stretch& offsets) override;
  bool may_stall() override;
  bool may_have_aliases() override;
  void look_for_aliases() override;

 private:
  Result load_unmapped(std::span<const Run> runs, std::byte* packed) override;
  Moved store_unmapped(std::span<const Run> runs, const std::byte* packed) override;
  Stretch surveyed_from(std::int64_t address) const override;
  void survey(bool is_needed);
  void publish_survey();
  wire::RegionLog& log() const { return *log_.as<wire::RegionLog>(); }
  template <class Transfer>
  Moved visit(std::span<const Run> runs, Transfer transfer);

  Mapping log_;
  std::uint64_t read_ = 0;
  protocol::Bounds regions_{0};
  std::uint64_t surveyed_ = 0;  // how much of the log had been written then
  std::shared_ptr<Surveyor> surveyor_;
  Stretch ever_attached_;
  Stretch ever_detached_;
  Stretch reported_;
  Stretch newly_detached_;
  Stretch newly_replaced_;
  std::map<std::int64_t, std::optional<Time>> reattached_;  // by address
  std::map<std::int64_t, std::uint64_t> unsurveyed_;  // later regions, and their places in the log
};

}  // namespace tidelock::engine
