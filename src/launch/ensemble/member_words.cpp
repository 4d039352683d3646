#include "launch/ensemble/member_words.hpp"

#include "base/format.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

std::string roughly(Time time) {
  const auto seconds = std::max<std::int64_t>((time + 500ms) / 1s, 1);
  const auto minutes = (seconds + 30) / 60;
  if (seconds < 100) return formatted("{} s", seconds);
  if (minutes < 100) return formatted("{} min", minutes);
  return formatted("{} h {} min", minutes / 60, minutes % 60);
}

}  // namespace

std::string describe(const ensemble::Attempt& attempt) {
  return formatted("attempt {} ({}{}{})", attempt.number, name_of(attempt.ending),
                   attempt.reason.empty() ? "" : ": ", attempt.reason);
}

std::string describe_progress(const ensemble::Tally& tally, std::optional<Time> left) {
  std::string text = formatted("{} of {} done, {} running, {} waiting", tally.done, tally.all(),
                               tally.running, tally.waiting);
  if (tally.failed > 0) text += formatted(", {} failed", tally.failed);
  if (left) text += formatted("; about {} left", roughly(*left));
  return text;
}

std::string describe_end(const ensemble::History& history) {
  const ensemble::Tally tally = history.tally();
  std::string text = formatted("{} of {} done", tally.done, counted(tally.all(), "member"));
  Strings failed;
  for (const ensemble::Member& member : history.members) {
    if (member.listed && member.state() == ensemble::MemberState::kFailed)
      failed.push_back(printable(member.name));
  }
  if (!failed.empty()) {
    text += formatted("; {} failed ({}), which --retry-failed tries again", failed.size(),
                      list_names(failed));
  }
  if (tally.left() > 0) text += formatted("; the same command goes on with {}", tally.left());
  return text;
}

}  // namespace tidelock::launch
