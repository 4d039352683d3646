#include "launch/machine/team_remains.hpp"

#include "base/format.hpp"

namespace tidelock::launch {

// As in any job, --linger begins when all ranks have ended.
bool TeamRemains::awaits_steps(Outlook outlook, Time elapsed) {
  const std::optional<pid_t> left = strays.any_left();
  if (linger_ == 0s || overdue_ || gives_way_ || outlook == Outlook::kFailed) return false;
  if (!left && strays.unseen().empty()) return false;
  lingered_ = outlook == Outlook::kRanksRun ? 0s : lingered_ + elapsed;
  if (lingered_ < (outlook == Outlook::kWarned ? kTimeForFilters : linger_)) return true;
  gives_way_ = outlook == Outlook::kInTheWay;
  if (!gives_way_) overdue_ = left ? program_name_of(*left) : "a process";
  return false;
}

protocol::Verdict TeamRemains::verdict(const std::string& host) const {
  if (linger_ == 0s) return {};
  if (const protocol::Verdict failure = strays.verdict(host); failure.status != 0)
    return {1, "output may be lost: " + failure.reason};
  if (!overdue_) return {};
  return {1, formatted("output may be lost: a rank left {} running on {}, which had to be killed; "
                       "end it in the rank's script, give it longer with --linger, or use "
                       "--linger 0 if it does not matter",
                       *overdue_, host)};
}

}  // namespace tidelock::launch
