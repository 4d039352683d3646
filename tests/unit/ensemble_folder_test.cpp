// An ensemble's folder: its text, and its writers under errors, takeovers and power cuts.
#include <gtest/gtest.h>

#include <set>

#include "base/format.hpp"
#include "launch/ensemble/member_names.hpp"
#include "protocol/disk/checksum.hpp"
#include "unit/model_file_tree.hpp"

namespace tidelock::launch {
namespace {

using ensemble::Ending;
using ensemble::History;
using ensemble::MemberState;
using protocol::disk::FileError;
using Random = std::mt19937_64;

const ensemble::Model kModel{{"/bin/model", "input"}, 4};

std::string any_bytes(Random& random) {
  std::string text(random() % 6, 0);
  for (char& each : text) each = static_cast<char>(random() % (random() % 4 == 0 ? 256 : 128));
  return text;
}

History any_history(Random& random) {
  const auto few = [&] { return static_cast<std::uint32_t>(random() % 4); };
  History history{.model = {{any_bytes(random), any_bytes(random)}, few()}};
  for (std::uint32_t number = 1, last = 1 + few(); number <= last; ++number) {
    history.runs.push_back({number, "job", {few(), few()}, few(), 1'800'000'000'000 + few()});
    if (few() != 0) history.runs.back().status = few();
  }
  for (std::uint32_t left = few() * few(); left > 0; --left) {
    ensemble::Member member{formatted("{} {}", left, any_bytes(random)), few() != 0, few() == 0,
                            few(), few()};
    for (std::uint32_t number = 1, last = few(); number <= last; ++number) {
      member.attempts.push_back({number, few(), Strings(few(), "host"), few(), few(),
                                 static_cast<Ending>(random() % 11), "a \"reason\"\n",
                                 number == 2});
    }
    history.members.push_back(member);
  }
  history.events.assign(few(), R"({"event":"machine_crashed"})");
  return history;
}

// Zero if it throws nothing.
template <class Action>
int error_of(Action action) try {
  action();
  return 0;
} catch (const FileError& error) {
  return error.code();
}

std::string line_with_checksum(const std::string& text) {
  return formatted("{:016x} {}\n", protocol::disk::checksum(std::as_bytes(std::span(text))), text);
}

TEST(EnsembleText, AnyHistoryComesBack) {
  Random random(1);
  for (int i = 0; i < 500; ++i) {
    const History history = any_history(random);
    ASSERT_EQ(decode_history(encode_history(history), "file"), history);
  }
}

TEST(EnsembleText, DamageToTheHistoryIsNoticedOrHarmless) {
  Random random(2);
  for (int i = 0; i < 1000; ++i) {
    const History history = any_history(random);
    std::string text = encode_history(history);
    const std::size_t at = random() % text.size();
    if (i % 4 == 0) text.resize(at);
    if (i % 4 == 1) text.resize(text.find('\n', at) + 1);
    if (i % 4 == 2) text[at] = static_cast<char>(random());
    if (i % 4 == 3) text.erase(at, random() % 300);
    const int error = error_of([&] { EXPECT_EQ(decode_history(text, "file"), history); });
    ASSERT_TRUE(error == 0 || error == FileError::kDamaged);
  }
}

TEST(EnsembleText, NonsenseWithARightChecksumCrashesNoReader) {
  Random random(3);
  const Strings pieces{"null", "-1", "[]", "{}", "1e99", "\"\"", "true", ""};
  std::set<int> errors;
  for (int i = 0; i < 1000; ++i) {
    History history = any_history(random);
    Strings lines = split(encode_history(history), "\n");
    std::string& victim = lines[random() % lines.size()];
    const std::size_t at = victim.rfind(':', victim.find(':') + random() % victim.size()) + 1;
    victim.replace(at, victim.find_first_of(",}", at) - at, pieces[random() % pieces.size()]);
    std::string text;
    for (const std::string& line : lines) text += line_with_checksum(line.substr(17));
    errors.insert(error_of([&] { decode_history(text, "file").close_attempts(); }));
    apply_log(text, history);
  }
  EXPECT_EQ(errors, std::set({0, FileError::kDamaged}));
}

TEST(EnsembleText, ALaterVersionIsNotDamage) {
  EXPECT_EQ(error_of([] { decode_history(line_with_checksum(R"({"version":3})") + "?", "file"); }),
            FileError::kLaterVersion);
}

TEST(EnsembleText, LogsMayRepeatEachOtherInAnyOrder) {
  History start;
  start.begin_run({.number = 1, .budgets = {1, 0}}, {"a", "b"}, false);
  Strings lines{"torn\n"};
  for (const std::uint32_t number : {1, 2}) {
    for (const std::string name : {"a", "b"}) {
      ensemble::Attempt attempt{number, 1, {"host"}, number};
      lines.push_back(encode_attempt(name, attempt));
      attempt.end = number + 1;
      attempt.ending = name == "b" && number == 2 ? Ending::kDone : Ending::kMachine;
      lines.insert(lines.end(), 2, encode_attempt(name, attempt));
    }
  }
  const auto read = [&] {
    History history = start;
    for (const std::string& line : lines) apply_log(line, history);
    return history;
  };
  const History in_order = read();
  EXPECT_EQ(in_order.members[0].state(), MemberState::kFailed);
  EXPECT_EQ(in_order.members[1].state(), MemberState::kDone);
  Random random(4);
  for (int i = 0; i < 100; ++i) {
    std::shuffle(lines.begin(), lines.end(), random);
    ASSERT_EQ(read(), in_order);
  }
}

// Runs follow each other until all members are done. Any operation may fail, or be preceded by a
// power cut or by a whole other run, after which the interrupted one carries on if it can.
class Story {
 public:
  explicit Story(std::uint64_t seed) : random_(seed) {}

  void tell() {
    files_.on_operation = [this] { interfere(); };
    for (int runs = 0;; ++runs) {
      ASSERT_LT(runs, 100) << "no run can finish";
      try {
        if (run()) break;
      } catch (const PowerCut&) {
        files_.cut_power(random_);
        is_power_cut_ = true;
      }
    }
    files_.on_operation = nullptr;
    files_.cut_power(random_);
    check_links();
    EXPECT_EQ(links_.size(), names_.size());
    EXPECT_EQ(read_history(files_).value().tally().done, names_.size());
  }

 private:
  struct PowerCut {};

  void interfere() {
    check_links();
    if (faults_left_ == 0 || random_() % 40 != 0) return;
    --faults_left_;
    const auto kind = random_() % 3;
    if (kind == 0) throw PowerCut();
    if (kind == 1) throw FileError("file", ENOSPC);
    run();
    check_links();
    has_newer_run_ = true;
  }

  void check_links() {
    for (const std::string& name : names_) {
      const auto link = files_.read_link(name + "/done");
      if (!link && is_power_cut_ && !promised_.contains(name)) links_.erase(name);
      if (!link && !links_.contains(name)) continue;
      const auto [first, is_new] = links_.emplace(name, link.value_or(""));
      ASSERT_EQ(link, first->second);
      ASSERT_FALSE(is_new && has_newer_run_) << "a run that has lost the folder marked " << name;
      ASSERT_EQ(files_.read(formatted("{}/{}/result", name, first->second)), "whole");
    }
    is_power_cut_ = false;
  }

  // As in FolderClaim, no two runs get one number.
  std::uint32_t claim() {
    const int faults = std::exchange(faults_left_, 0);
    const std::uint32_t number = next_run_number(files_);
    files_.make_folder(kRunFiles);
    files_.make_folder(formatted("{}/writer-{}-0", kRunFiles, number));
    faults_left_ = faults;
    return number;
  }

  bool run() try {
    has_newer_run_ = false;
    const std::uint32_t number = claim();
    StateFolder folder(files_, number, 0);
    folder.begin_run(kModel, {.number = number, .budgets = {99, 0}}, names_, false);
    bool is_over = true;
    for (const ensemble::Member& member : folder.read_start().members) {
      if (member.state() == MemberState::kDone) promised_.insert(member.name);
      if (member.state() != MemberState::kDone) is_over &= attempt(folder, member, number);
    }
    return is_over && !has_newer_run_;
  } catch (const FileError&) {
    return false;
  }

  bool attempt(StateFolder& folder, const ensemble::Member& member, std::uint32_t run) {
    ensemble::Attempt attempt{.number = member.last_number() + 1, .run = run};
    const std::string own = attempt_folder(member.name, attempt.number);
    if (random_() % 2 == 0) folder.record({{member.name, attempt}});
    folder.make_attempt(member.name, attempt.number);
    EXPECT_FALSE(has_newer_run_ || links_.contains(member.name)) << own << " was started";
    folder.mark_prepared(member.name, attempt.number);
    files_.append(own + "/result", "whole");
    files_.sync_all(own);  // see cases/ensemble/synced_before_done.sh
    attempt.ending = random_() % 2 == 0 ? Ending::kDone : Ending::kKilled;
    const auto record = [&] { folder.record({{member.name, attempt}}); };
    if (error_of(record) != 0) record();
    if (attempt.ending == Ending::kDone) promised_.insert(member.name);
    return attempt.ending == Ending::kDone;
  }

  Random random_;
  const Strings names_{"a", "b", "c", "d"};
  ModelFileTree files_;
  std::map<std::string, std::string> links_;
  std::set<std::string> promised_;  // to survive a power cut
  int faults_left_ = 8;
  bool has_newer_run_ = false;
  bool is_power_cut_ = false;
};

TEST(EnsembleFolder, EachMemberIsDoneOnceWhateverHappens) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Story(seed).tell();
  }
}

History begin(ModelFileTree& files, const Strings& names, bool retry_failed = false) {
  const std::uint32_t number = next_run_number(files);
  StateFolder folder(files, number, 0);
  folder.begin_run(kModel, {.number = number, .budgets = {1, 1}}, names, retry_failed);
  return folder.read_start();
}

TEST(EnsembleFolder, BudgetsLastFromRunToRunUntilTheyAreRenewed) {
  ModelFileTree files;
  const auto after = [&](Ending ending, bool retry_failed = false) {
    const History history = begin(files, {"a"}, retry_failed);
    StateFolder folder(files, history.runs.back().number, 1);
    folder.read_start();
    folder.record({{"a", {.number = history.members[0].last_number() + 1, .ending = ending}}});
    return begin(files, {"a"}).members[0].state();
  };
  for (const Ending ending :
       {Ending::kKilled, Ending::kCheck, Ending::kDrained, Ending::kStopped, Ending::kRunning}) {
    EXPECT_EQ(after(ending), MemberState::kWaiting);
  }
  EXPECT_EQ(after(Ending::kStalled, true), MemberState::kFailed);
  EXPECT_EQ(after(Ending::kProgram, true), MemberState::kWaiting);
  EXPECT_EQ(after(Ending::kPrepare), MemberState::kFailed);
}

TEST(EnsembleFolder, TheMembersFoldersSufficeToGoOn) {
  ModelFileTree files;
  begin(files, {"a", "b"});
  StateFolder folder(files, 1, 0);
  folder.read_start();
  folder.make_attempt("a", 1);
  folder.record({{"a", {.number = 1, .ending = Ending::kDone}}});
  folder.make_attempt("b", 1);
  folder.mark_prepared("b", 1);
  folder.make_attempt("b", 2);
  files.remove(kRunFiles);
  const History history = begin(files, {"b", "a"});
  EXPECT_EQ(history.members[0].last_number(), 2);
  EXPECT_EQ(history.members[0].prepared, 1);
  EXPECT_EQ(history.members[1].state(), MemberState::kDone);
}

TEST(EnsembleFolder, ADoneMemberStaysDoneWhenItIsMovedAwayOrLeftOut) {
  ModelFileTree files;
  begin(files, {"a"});
  StateFolder folder(files, 1, 0);
  folder.read_start();
  folder.make_attempt("a", 1);
  folder.record({{"a", {.number = 1, .ending = Ending::kDone}}});
  files.remove("a");
  EXPECT_EQ(begin(files, {"b"}).tally().all(), 1);
  EXPECT_EQ(begin(files, {"a", "b"}).tally().done, 1);
}

TEST(EnsembleFolder, ARunWhoseFolderWasDeletedMarksNothingInTheNewOne) {
  ModelFileTree files;
  StateFolder old(files, 1, 0);
  old.begin_run(kModel, {.number = 1, .start = 7}, {"a"}, false);
  files.remove(kRunFiles);
  EXPECT_EQ(begin(files, {"a"}).runs.back().number, 1);
  const ensemble::Attempt done{.number = 1, .run = 1, .ending = Ending::kDone};
  const auto record = [&] { old.record({{"a", done}}); };
  EXPECT_EQ(error_of(record), FileError::kTakenOver);
  old.log(encode_attempt("a", done));  // as if it had made its marks just before
  EXPECT_EQ(error_of([&] { old.make_attempt("a", 1); }), FileError::kTakenOver);
  EXPECT_EQ(files.list(""), Strings({".run-1", kRunFiles}));
  files.make_folder("a");
  files.make_folder("a/1");  // the new run's
  EXPECT_EQ(error_of(record), FileError::kTakenOver);
  EXPECT_EQ(files.list("a"), Strings{"1"});
  EXPECT_EQ(read_history(files).value().tally().waiting, 1);
  EXPECT_EQ(begin(files, {"a"}).tally().waiting, 1);
}

TEST(MemberNames, AFileIsReadAsPeopleSaveIt) {
  using namespace std::string_literals;
  for (const std::string& text :
       {"a\nb \xC3\xA9\n"s, "\xEF\xBB\xBF"s + "a\r\n\r\n\tb \xC3\xA9 "s,
        "# cases\ra\t# warm\rb \xC3\xA9\r"s, "\xFF\xFE"s + "a\0\n\0b\0 \0\xE9\0"s,
        "\xFE\xFF\0a\0\n\0b\0 \0\xE9"s}) {
    EXPECT_EQ(parse_member_names(text, "file"), Strings({"a", "b \xC3\xA9"}));
  }
  for (const std::string& text :
       {"a\nb\na \n"s, "a/b"s, " .a"s, ".."s, "\n\n"s, "a\0b"s, std::string(256, 'a')}) {
    EXPECT_THROW(parse_member_names(text, "file"), UserError) << text;
  }
}

}  // namespace
}  // namespace tidelock::launch
