#include "launch/tool/save.hpp"

#include <map>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kAskEvery = 100ms;

struct Findings {
  std::set<std::string> not_offered;
  std::set<std::string> not_saved;
  std::set<std::string> unheard;  // machines
  bool is_saving = false;
};

std::string listed(const std::set<std::string>& names) {
  return list_names({names.begin(), names.end()});
}

class Saves {
 public:
  explicit Saves(const Contact& contact)
      : contact_(contact),
        unasked_(contact.machines_in({"live", "unreachable"})),
        end_(poller_, contact.key, contact.callees({contact.job.at("self").get<MachineId>()})) {
    end_.ask("await_end");
    end_.wait(kAnswerWithin);
  }

  bool are_done() const { return unasked_.empty() && owing_.empty(); }
  const std::set<std::string>& names() const { return names_; }
  // Those whose ranks or machines have gone without a save, unless the job has finished.
  std::set<std::string> lost() {
    if (lost_.empty()) return {};
    end_.wait_for_hangups(kAnswerWithin);
    const auto is_success = [](const Json& news) {
      return news.contains("outcome") && news["outcome"].at("status") == 0;
    };
    return std::ranges::any_of(end_.respondents().front().answers, is_success)
               ? std::set<std::string>{}
               : lost_;
  }

  Findings look() {
    Findings found;
    const std::vector<MachineId> owing = std::exchange(owing_, {});
    ask(std::exchange(unasked_, {}), true, found);
    ask(owing, false, found);
    return found;
  }

 private:
  void ask(const std::vector<MachineId>& machines, bool begins, Findings& found) {
    engine::Poller poller;
    Survey survey(poller, contact_.key, contact_.callees(machines));
    survey.ask("save", {{"begin", begins}});
    survey.wait(kAnswerWithin);
    auto next = machines.begin();
    for (const Survey::Respondent& each : survey.respondents()) {
      const MachineId machine = *next++;
      if (each.answers.empty() && each.gone()) {
        lost_.merge(owed_[machine]);
        continue;
      }
      if (each.answers.empty()) {
        (begins ? unasked_ : owing_).push_back(machine);
        found.unheard.insert(contact_.job.at("machines").at(machine).at("name").get<std::string>());
        continue;
      }
      std::set<std::string>& owed = owed_[machine] = {};
      for (const Json& debt : each.answers[0].at("owed")) {
        const std::string name = '"' + printable(debt.at("name")) + '"';
        names_.insert(name);
        const bool has_died = debt.value("has_died", false);
        (has_died ? lost_ : owed).insert(name);
        if (has_died) continue;
        found.is_saving |= debt.at("is_saving").get<bool>();
        (debt.at("has_met") ? found.not_saved : found.not_offered).insert(name);
      }
      if (!owed.empty()) owing_.push_back(machine);
    }
  }

  const Contact& contact_;
  std::vector<MachineId> unasked_;
  std::vector<MachineId> owing_;
  std::map<MachineId, std::set<std::string>> owed_;
  std::set<std::string> names_;
  std::set<std::string> lost_;
  engine::Poller poller_;
  Survey end_;
};

}  // namespace

std::string save_now(const Contact& contact, Time patience) {
  Saves saves(contact);
  for (const Time deadline = read_clock() + patience;; std::this_thread::sleep_for(kAskEvery)) {
    const Findings found = saves.look();
    if (saves.are_done()) break;
    if (read_clock() < deadline || found.is_saving) continue;
    std::string why = formatted("not all was saved within {} s", to_seconds(patience));
    if (!found.not_offered.empty()) why += "; no offer of " + listed(found.not_offered);
    if (!found.not_saved.empty()) why += "; no save has succeeded of " + listed(found.not_saved);
    if (!found.unheard.empty()) why += "; no answer from " + listed(found.unheard);
    throw UserError(why, 1);
  }
  if (const std::set<std::string> lost = saves.lost(); !lost.empty())
    throw UserError(
        formatted("not saved, since a rank or machine has ended first: {}", listed(lost)), 1);
  return saves.names().empty() ? "no program offers saves"
                               : "saved, or finished meanwhile: " + listed(saves.names());
}

}  // namespace tidelock::launch
