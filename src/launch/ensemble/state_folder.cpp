#include "launch/ensemble/state_folder.hpp"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/format.hpp"
#include "protocol/disk/catalog_writer.hpp"
#include "protocol/disk/checksum.hpp"
#include "protocol/disk/names.hpp"

namespace tidelock::launch {
namespace {

using ensemble::Ending;
using ensemble::History;
using protocol::disk::FileError;
using protocol::disk::Tenure;
using protocol::disk::tenure_named;

constexpr std::string_view kPrepared = ".prepared-";
constexpr std::string_view kFinished = ".finished-";
constexpr std::string_view kStamp = ".run-";
constexpr std::string_view kLog = "log-";

std::string run_file(const std::string& name) { return formatted("{}/{}", kRunFiles, name); }

std::string writer_folder(std::uint32_t run) { return run_file(name_of(Tenure{run, 0})); }

std::string prepared_mark(const std::string& member, std::uint32_t number) {
  return formatted("{}/{}{}", member, kPrepared, number);
}

std::string finished_mark(const std::string& member, std::uint32_t number) {
  return formatted("{}/{}{}", member, kFinished, number);
}

// It stays behind when the member is moved away. A member's name may leave no room for a prefix.
std::string outer_mark(const std::string& member) {
  return formatted("{}{:016x}", kFinished,
                   protocol::disk::checksum(std::as_bytes(std::span(member))));
}

// A copy that lacks it has listed the members' folders before that run began.
std::string stamp_of(std::uint32_t run) { return formatted("{}{}", kStamp, run); }

// Zero unless the text is the prefix and a number, as this program would write it.
std::uint32_t number_after(std::string_view prefix, std::string_view text) {
  constexpr std::size_t kMostDigits = 9;
  if (!text.starts_with(prefix) || text.size() > prefix.size() + kMostDigits) return 0;
  text.remove_prefix(prefix.size());
  std::uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return std::to_string(number) == text ? number : 0;
}

bool shows_attempts(const Strings& names) {
  return std::ranges::any_of(names, [](const std::string& name) {
    return name == "done" || number_after("", name) != 0 || number_after(kPrepared, name) != 0 ||
           number_after(kFinished, name) != 0;
  });
}

// These two give zero for any other file.
std::uint32_t run_of_log(std::string_view name) {
  return number_after(kLog, name.substr(0, name.find('-', kLog.size())));
}
std::uint32_t run_of_drafts(std::string_view name) {
  return tenure_named(name).value_or(Tenure{}).job;
}

// Its start tells a run from one with the same number, whose folder was deleted while it lived.
std::string log_prefix(const ensemble::Run& run) {
  return formatted("{}{}-{}-", kLog, run.number, run.start);
}

Strings logs_of(FileTree& files, const ensemble::Run& run) {
  Strings logs;
  for (const std::string& name : files.list(kRunFiles)) {
    if (name.starts_with(log_prefix(run))) logs.push_back(run_file(name));
  }
  std::ranges::sort(logs);
  return logs;
}

// Their machines may have died before they did this.
void sync_logs(FileTree& files, const ensemble::Run& run) {
  for (const std::string& log : logs_of(files, run)) files.sync(log);
  files.sync(kRunFiles);
}

std::string describe(const ensemble::Model& model) {
  return formatted("-n {} -- {}", model.ranks, fmt::join(model.command, " "));
}

// The latest first. The machines may never have heard that an attempt began to run, but its mark
// says so.
auto prepared_before(std::uint32_t number, const Strings& names, std::uint32_t known) {
  std::set<std::uint32_t, std::greater<>> found{known};
  for (const std::string& name : names) {
    if (const auto each = number_after(kPrepared, name); each < number) found.insert(each);
  }
  return found;
}

bool has_finished_mark(const Strings& names, std::uint32_t number) {
  return std::ranges::count(names, formatted("{}{}", kFinished, number)) > 0;
}

// Archiving may have put anything in the place of a done member's folder.
Strings left_of(FileTree& files, const std::string& member, bool must_be_read = true) try {
  return files.list(member);
} catch (const FileError& error) {
  if (must_be_read && error.code() != ENOTDIR) throw;
  return {};
}

// Archiving may leave behind whatever is empty, or hidden.
bool holds_an_attempt(FileTree& files, const std::string& member, const Strings& names) {
  const auto is_attempt = [](const std::string& name) { return number_after("", name) != 0; };
  const auto is_filled = [&](const std::string& name) {
    return (is_attempt(name) || number_after(kPrepared, name) != 0) &&
           files.holds_data(formatted("{}/{}", member, name));
  };
  return std::ranges::any_of(names, is_attempt) && std::ranges::any_of(names, is_filled);
}

// What the folder shows of a member whose record says that it is done.
enum class Remains : std::uint8_t {
  kItsEnd,
  kItsStart,  // with the mark of that, as a copy would have it
  kScraps,    // of a prepare command, or of archiving
  kNothing,
};

Remains remains_of(FileTree& files, ensemble::Member& member, bool needs_proof) {
  const Strings names = left_of(files, member.name, needs_proof);
  member.marked = has_finished_mark(names, member.last_number());
  if (member.marked || std::ranges::count(names, "done") > 0) return Remains::kItsEnd;
  const std::uint32_t prepared = *prepared_before(UINT32_MAX, names, 0).begin();
  if ((!needs_proof && prepared == 0) || !holds_an_attempt(files, member.name, names))
    return Remains::kNothing;
  return prepared != 0 && files.holds_data(prepared_mark(member.name, prepared))
             ? Remains::kItsStart
             : Remains::kScraps;
}

// A copy of the folder may have records of results that it lacks. The names beside the members'
// folders tell those from results that were moved away, unless they were copied later.
std::vector<ensemble::Member*> done_only_by_record(FileTree& files, History& history,
                                                   const std::set<std::string>& present,
                                                   std::uint32_t last_run) {
  const bool is_listing_older = history.is_stamped && !present.contains(stamp_of(last_run));
  std::vector<ensemble::Member*> lacking;
  std::vector<ensemble::Member*> moved;
  std::optional<ensemble::Date> copied_after;
  for (ensemble::Member& member : history.members) {
    if (member.state() != ensemble::MemberState::kDone) continue;
    const ensemble::Attempt& attempt = member.attempts.back();
    const bool is_recent = attempt.run == last_run && history.marks_finished;
    if (!is_recent && !member.marked) continue;
    const bool needs_proof = is_recent || is_listing_older;
    member.marked = false;
    const Remains remains =
        present.contains(member.name) ? remains_of(files, member, needs_proof) : Remains::kNothing;
    if (remains == Remains::kItsEnd) continue;
    const bool is_vouched_for = !needs_proof || present.contains(outer_mark(member.name));
    (is_vouched_for && remains == Remains::kNothing ? moved : lacking).push_back(&member);
    if (is_vouched_for && remains == Remains::kItsStart && attempt.start != 0)
      copied_after = std::min(copied_after.value_or(attempt.start), attempt.start);
  }
  std::ranges::copy_if(moved, std::back_inserter(lacking), [&](const ensemble::Member* member) {
    return copied_after && member->attempts.back().end >= *copied_after;
  });
  return lacking;
}

}  // namespace

std::optional<History> read_history(FileTree& files) {
  const std::string name = run_file("history");
  for (std::optional<std::string> text = files.read(name); text;) {
    History history = decode_history(*text, files.path_of(name));
    for (const std::string& log : logs_of(files, history.runs.back())) {
      apply_log(files.read(log).value_or(""), history);
    }
    if (history.runs.back().status) history.close_attempts();
    // A run that began meanwhile has removed those logs.
    if (const auto before = std::exchange(text, files.read(name)); before == text) return history;
  }
  return std::nullopt;
}

void require_model(const FileTree& files, const History& history, const ensemble::Model& model) {
  if (history.model == model) return;
  throw UserError(formatted("{} was made for '{}', not for '{}'; give another --state",
                            files.path_of(""), describe(history.model), describe(model)));
}

// A copy of the folder may lack its empty subfolders.
std::uint32_t next_run_number(FileTree& files) {
  const std::optional<History> history = read_history(files);
  std::uint32_t last = history ? history->runs.back().number : 0;
  for (const std::string& name : files.list(kRunFiles)) {
    last = std::max({last, run_of_drafts(name), run_of_log(name)});
  }
  for (const std::string& name : files.list(run_file(kCheckpointFiles)))
    last = std::max(last, protocol::disk::job_that_made(name));
  return last + 1;
}

std::string attempt_folder(const std::string& member, std::uint32_t number) {
  return formatted("{}/{}", member, number);
}

StateFolder::StateFolder(FileTree& files, std::uint32_t run, MachineId self)
    : files_(files), run_(run), self_(self) {}

void StateFolder::name_own_files(const ensemble::Run& run) {
  drafts_ = formatted("{}/{}", writer_folder(run_), run.start);
  log_ = run_file(log_prefix(run) + std::to_string(self_));
}

// A folder that is missing as a whole may only be unmounted.
void StateFolder::explain(const std::string& name, int error) {
  const auto is_later = [&](const std::string& each) { return run_of_drafts(each) > run_; };
  const auto is_own = [&](const std::string& each) { return drafts_.ends_with("/" + each); };
  const Strings names = files_.list(kRunFiles);
  if (error == FileError::kTakenOver || std::ranges::any_of(names, is_later) ||
      (std::ranges::any_of(names, run_of_drafts) &&
       std::ranges::none_of(files_.list(writer_folder(run_)), is_own)))
    throw FileError(files_.path_of(""), FileError::kTakenOver);
  throw FileError(files_.path_of(name.starts_with(drafts_) ? kRunFiles : name), error);
}

template <class Make>
void StateFolder::publish(const std::string& name, Make make) {
  const std::string draft = formatted("{}/{}-{}", drafts_, self_, ++drafts_made_);
  try {
    make(draft);
    files_.rename(draft, name);
  } catch (const FileError& error) {
    files_.remove(draft);
    explain(name, error.code());
  }
}

// It has text, since an empty file might be tidied away, or be left behind by archiving.
void StateFolder::publish_mark(const std::string& name, const std::string& text) {
  publish(name, [&](const std::string& draft) { files_.append(draft, text); });
}

// Of two runs that begin at once, one sees the other, since each makes its subfolder before it
// looks.
void StateFolder::shut_out_earlier_runs() {
  files_.make_folder(kRunFiles);
  files_.make_folder(writer_folder(run_));
  files_.make_folder(drafts_);
  files_.make_folder(run_file(kCheckpointFiles));
  files_.sync("");
  files_.sync(kRunFiles);
  for (const std::string& name : files_.list(kRunFiles)) {
    const std::uint32_t run = run_of_drafts(name);
    if (run > run_) throw FileError(files_.path_of(""), FileError::kTakenOver);
    if (run != 0 && run != run_) files_.remove(run_file(name));
  }
}

// A log may be behind, or lost.
void StateFolder::find_unrecorded(ensemble::Member& member, std::uint32_t last_run) {
  const auto note = [&](std::uint32_t number) {
    member.note({.number = number, .run = last_run, .ending = Ending::kStopped}, {});
  };
  const Strings names = member.failed ? left_of(files_, member.name) : files_.list(member.name);
  for (const std::string& name : names) {
    if (const std::uint32_t number = number_after("", name)) note(number);
    member.prepared = std::max(member.prepared, number_after(kPrepared, name));
  }
  if (std::ranges::count(names, "done") == 0) return;
  files_.sync(member.name);
  // Copying may have turned the link into a folder.
  const auto linked = number_after("", files_.read_link(member.name + "/done").value_or(""));
  const std::uint32_t number = linked != 0 ? linked : std::max(member.last_number(), 1U);
  note(number);
  auto& attempt = *std::ranges::find(member.attempts, number, &ensemble::Attempt::number);
  attempt.ending = Ending::kDone;
  attempt.reason.clear();
}

void StateFolder::begin_run(const ensemble::Model& model, const ensemble::Run& run,
                            const Strings& members, bool retry_failed) {
  name_own_files(run);
  shut_out_earlier_runs();
  History history = read_history(files_).value_or(History{.model = model});
  require_model(files_, history, model);
  const std::uint32_t last = history.runs.empty() ? 0 : history.runs.back().number;
  if (last != 0) sync_logs(files_, history.runs.back());
  history.close_attempts();
  history.begin_run(run, members, retry_failed);
  const Strings listing = files_.list("");
  const std::set<std::string> present(listing.begin(), listing.end());
  for (ensemble::Member* member : done_only_by_record(files_, history, present, last)) {
    member->attempts.back().ending = Ending::kStopped;
    member->attempts.back().reason = "this folder is a copy from before its end";
  }
  std::vector<MemberAttempt> done;
  for (ensemble::Member& member : history.members) {
    if (member.state() != ensemble::MemberState::kDone) {
      if (present.contains(member.name)) find_unrecorded(member, last);
    } else if (const ensemble::Attempt& attempt = member.attempts.back();
               member.marked && attempt.run == last && lacks_link(member.name, attempt)) {
      done.push_back({member.name, attempt});
    }
  }
  make_links(done);
  publish_mark(stamp_of(run_), "begun\n");
  files_.sync("");
  publish(run_file("history"), [&](const std::string& draft) {
    files_.append(draft, encode_history(history));
    files_.sync(draft);
  });
  files_.sync(kRunFiles);
  for (const std::string& name : files_.list(kRunFiles)) {
    if (run_of_log(name) != 0 && run_of_log(name) < run_) files_.remove(run_file(name));
  }
  for (const std::string& name : listing) {
    const std::uint32_t stamped = number_after(kStamp, name);
    if (name.starts_with(kFinished) || (stamped != 0 && stamped != run_)) files_.remove(name);
  }
}

History StateFolder::require_own(std::optional<History> history) const {
  if (!history) throw FileError(files_.path_of(run_file("history")), ENOENT);
  if (history->runs.back().number != run_)
    throw FileError(files_.path_of(""), FileError::kTakenOver);
  return std::move(*history);
}

History StateFolder::read_start() {
  const std::string name = run_file("history");
  const std::optional<std::string> text = files_.read(name);
  History history =
      require_own(text ? std::optional(decode_history(*text, files_.path_of(name))) : std::nullopt);
  name_own_files(history.runs.back());
  return history;
}

void StateFolder::make_attempt(const std::string& member, std::uint32_t number,
                               std::uint32_t made) {
  try_writing();
  publish(attempt_folder(member, number), [&](const std::string& draft) {
    files_.make_folder(draft);
    files_.make_folder(member);
    // Those since the last that has a folder may have been cut short before they had theirs.
    const Strings names = files_.list(member);
    std::uint32_t last = *prepared_before(number, names, made).begin();
    for (const std::string& name : names) {
      if (const auto each = number_after("", name); each < number) last = std::max(last, each);
    }
    while (++last < number) files_.make_folder(attempt_folder(member, last));
  });
}

void StateFolder::mark_prepared(const std::string& member, std::uint32_t number,
                                std::uint32_t previous) {
  publish_mark(prepared_mark(member, number), std::to_string(previous));
  files_.sync(member);
  files_.sync("");
}

std::uint32_t StateFolder::previous(const std::string& member, std::uint32_t number,
                                    std::uint32_t prepared) {
  // Its prepare command may have deleted that folder since.
  if (const auto chosen = files_.read(prepared_mark(member, number)))
    return number_after("", *chosen);
  const Strings names = files_.list(member);
  for (const std::uint32_t each : prepared_before(number, names, prepared)) {
    if (std::ranges::count(names, std::to_string(each)) > 0) return each;
  }
  return 0;
}

void StateFolder::try_writing() {
  const std::string name = formatted("{}/{}-{}", drafts_, self_, ++drafts_made_);
  publish(name, [&](const std::string& draft) { files_.append(draft, "room"); });
  files_.remove(name);
}

bool StateFolder::has_recorded(const MemberAttempt& done) {
  return files_.read(outer_mark(done.member)) && !lacks_link(done.member, done.attempt);
}

// Only a change is sure to reach an NFS server.
void StateFolder::confirm() {
  publish(formatted("{}/{}", drafts_, self_),
          [&](const std::string& draft) { files_.append(draft, ""); });
}

std::vector<MemberAttempt> StateFolder::lacking(const History& known) {
  History logged = require_own(read_history(files_));
  sync_logs(files_, logged.runs.back());
  std::vector<MemberAttempt> news;
  for (std::size_t i = 0; i < std::min(known.members.size(), logged.members.size()); ++i) {
    for (const ensemble::Attempt& attempt : known.members[i].attempts) {
      const std::string& name = known.members[i].name;
      if (logged.members[i].note(attempt, {}) || (attempt.run == run_ && lacks_link(name, attempt)))
        news.push_back({name, attempt});
    }
  }
  return news;
}

// The user may have moved a member's folder away. Whoever made a link may not have synced it.
bool StateFolder::lacks_link(const std::string& member, const ensemble::Attempt& attempt) {
  if (attempt.ending != Ending::kDone) return false;
  const Strings names = left_of(files_, member);
  if (std::ranges::count(names, "done") == 0)
    return std::ranges::count(names, std::to_string(attempt.number)) > 0;
  files_.sync(member);
  return false;
}

std::vector<MemberAttempt> StateFolder::unlinked(std::vector<MemberAttempt> attempts) {
  files_.sync("");
  std::erase_if(attempts, [&](const auto& each) { return !lacks_link(each.member, each.attempt); });
  return attempts;
}

// Each step is taken for all before the next, so that one commit of a journal can serve them all.
void StateFolder::make_links(const std::vector<MemberAttempt>& attempts) {
  for (const auto& [member, attempt] : attempts) {
    const std::string target = std::to_string(attempt.number);
    publish(member + "/done", [&](const std::string& draft) { files_.make_link(draft, target); });
  }
  for (const auto& [member, attempt] : attempts) files_.sync(member);
}

// Whoever sees a link may move the member away with it, so the log must know by then. A copy of the
// folder may have a later log than members, which the mark gives away.
void StateFolder::record(const std::vector<MemberAttempt>& attempts) {
  std::string lines;
  for (const auto& [member, attempt] : attempts) lines += encode_attempt(member, attempt);
  std::vector<MemberAttempt> done;
  std::set<std::string, std::greater<>> marked;  // folders, of which the outermost comes last
  const auto mark = [&](const std::string& folder, const std::string& name) {
    publish_mark(name, "done\n");
    marked.insert(folder);
  };
  for (const auto& [member, attempt] : attempts) {
    if (attempt.ending != Ending::kDone) continue;
    if (lacks_link(member, attempt)) {
      mark(member, finished_mark(member, attempt.number));
      done.push_back({member, attempt});
    } else {
      const Strings names = left_of(files_, member);
      const bool has_link = std::ranges::count(names, "done") > 0;  // perhaps of its own making
      if (has_link && files_.read(outer_mark(member))) continue;
      // Its check has moved the attempt away, or the whole member.
      if (!has_link && shows_attempts(names)) mark(member, finished_mark(member, attempt.number));
    }
    mark("", outer_mark(member));
  }
  for (const std::string& folder : marked) files_.sync(folder);
  log(lines);
  make_links(done);
}

void StateFolder::log(const std::string& lines) {
  if (lines.empty()) return;
  files_.append(log_, std::exchange(log_may_be_torn_, true) ? "\n" + lines : lines);
  files_.sync(log_);
  if (!has_log_) files_.sync(kRunFiles);
  has_log_ = true;
  log_may_be_torn_ = false;
}

}  // namespace tidelock::launch
