#include "launch/tool/loss_cost.hpp"

#include "base/format.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/time_spent.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

void keep_worse(Json& worst, Json cost, const std::string& group) {
  if (!worst.is_null() && worst.at("seconds") >= cost.at("seconds")) return;
  cost["group"] = group.empty() ? Json() : Json(group);
  worst = std::move(cost);
}

std::string describe_cost(const Json& cost) {
  Strings details{cost.at("saved") ? counted(cost.at("steps"), "step") : "no save"};
  if (!cost.at("group").is_null()) details.push_back(cost["group"]);
  return formatted("{} ({})", describe_duration(cost.at("seconds")), fmt::join(details, ", "));
}

}  // namespace

LossCost::LossCost(const Json& checkpoints, const Json& mirrors, double job_seconds)
    : job_seconds_(job_seconds) {
  for (const Json& each : checkpoints) {
    saves_[each.at("name")] = {each.at("copies"), each.value("disk_step", std::int64_t{-1}),
                               each.value("disk_seconds", 0.0)};
  }
  for (const Json& each : mirrors) {
    const double seconds = each.value("unwritten_seconds", 0.0);
    if (seconds == 0) continue;
    const bool is_queue = each.at("is_queue");
    if (is_queue) results_unwritten_for_ = std::max(results_unwritten_for_, seconds);
    keep_worse(on_disk_, {{"seconds", seconds}, {"steps", Json()}, {"saved", false}},
               formatted("{} \"{}\"", is_queue ? "queue" : "window", printable(each.at("name"))));
  }
}

LossCost::Save LossCost::save_of(const std::string& name) const {
  const auto found = saves_.find(name);
  return found != saves_.end() ? found->second : Save{};
}

// A task's checkpoint stays until its result is on disk. The first whose result is not may have
// taken as long as the last.
double LossCost::seconds_of_finished_tasks(const Json& unsaved) const {
  const double since_start = unsaved.at("since_start");
  if (!unsaved.contains("last_task") || since_start > results_unwritten_for_) return 0;
  const Save save = save_of(unsaved["last_task"].at("name"));
  const double whole = results_unwritten_for_ + unsaved["last_task"].at("seconds").get<double>();
  return std::min(save.disk_step >= 0 ? save.disk_seconds : whole, job_seconds_);
}

void LossCost::add(const std::string& group, const Json& unsaved) {
  const Save save = save_of(unsaved.value("name", ""));
  const double seconds = unsaved.at("seconds");
  const std::int64_t step = unsaved.value("step", std::int64_t{-1});
  const std::uint64_t steps = unsaved.value("steps", std::uint64_t{0});
  Json disk{{"seconds", unsaved.at("since_start")}, {"steps", Json()}, {"saved", false}};
  if (step >= 0 && save.disk_step >= 0) {
    disk = {{"seconds", std::max(std::min(save.disk_seconds, job_seconds_), seconds)},
            {"steps", steps + std::max<std::int64_t>(step - save.disk_step, 0)},
            {"saved", true}};
  }
  Json of_job = disk;  // without a folder, finished tasks would go too
  if (!unsaved.value("has_folder", true))
    of_job["seconds"] = std::max<double>(job_seconds_, disk["seconds"]);
  keep_worse(on_disk_, of_job, group);
  if (const double finished = seconds_of_finished_tasks(unsaved); finished > 0)
    keep_worse(on_disk_, {{"seconds", finished}, {"steps", Json()}, {"saved", false}}, group);
  const bool is_in_memory = step >= 0 && save.copies > 0;
  keep_worse(in_memory_,
             is_in_memory ? Json{{"seconds", seconds}, {"steps", steps}, {"saved", true}} : disk,
             group);
}

std::string describe_loss_cost(const Json& cost) {
  if (cost.at("in_memory").is_null()) return "none";
  return formatted("{} in memory, {} on disk", describe_cost(cost["in_memory"]),
                   describe_cost(cost.at("on_disk")));
}

}  // namespace tidelock::launch
