#include "launch/ensemble/state_folder.hpp"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/format.hpp"
#include "protocol/disk/files.hpp"
#include "protocol/disk/names.hpp"

namespace tidelock::launch {
namespace {

using ensemble::Ending;
using ensemble::History;
using protocol::disk::FileError;
using protocol::disk::Tenure;
using protocol::disk::tenure_named;

constexpr std::string_view kPrepared = ".prepared-";
constexpr std::string_view kLog = "log-";

std::string run_file(const std::string& name) { return formatted("{}/{}", kRunFiles, name); }

// Zero unless the text is the prefix and a number, as this program would write it.
std::uint32_t number_after(std::string_view prefix, std::string_view text) {
  constexpr std::size_t kMostDigits = 9;
  if (!text.starts_with(prefix) || text.size() > prefix.size() + kMostDigits) return 0;
  text.remove_prefix(prefix.size());
  std::uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return std::to_string(number) == text ? number : 0;
}

// These two give zero for any other file.
std::uint32_t run_of_log(std::string_view name) {
  return number_after(kLog, name.substr(0, name.rfind('-')));
}
std::uint32_t run_of_drafts(std::string_view name) {
  return tenure_named(name).value_or(Tenure{}).job;
}

Strings logs_of(FileTree& files, std::uint32_t run) {
  Strings logs;
  for (const std::string& name : files.list(kRunFiles)) {
    if (run_of_log(name) == run) logs.push_back(run_file(name));
  }
  std::ranges::sort(logs);
  return logs;
}

std::string describe(const ensemble::Model& model) {
  return formatted("-n {} -- {}", model.ranks, fmt::join(model.command, " "));
}

}  // namespace

std::optional<History> read_history(FileTree& files) {
  const std::string name = run_file("history");
  for (std::optional<std::string> text = files.read(name); text;) {
    History history = decode_history(*text, files.path_of(name));
    for (const std::string& log : logs_of(files, history.runs.back().number)) {
      apply_log(files.read(log).value_or(""), history);
    }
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
  return last + 1;
}

std::string attempt_folder(const std::string& member, std::uint32_t number) {
  return formatted("{}/{}", member, number);
}

std::string prepared_file(const std::string& member, std::uint32_t number) {
  return formatted("{}/{}{}", member, kPrepared, number);
}

StateFolder::StateFolder(FileTree& files, std::uint32_t run, MachineId self)
    : files_(files), run_(run), self_(self), drafts_(run_file(name_of(Tenure{run, 0}))) {}

template <class Make>
void StateFolder::publish(const char* kind, const std::string& name, Make make) {
  const std::string draft = formatted("{}/{}-{}", drafts_, kind, self_);
  try {
    make(draft);
    if (!files_.rename(draft, name)) files_.remove(draft);
  } catch (const FileError&) {
    const auto is_later = [&](const std::string& each) { return run_of_drafts(each) > run_; };
    if (std::ranges::none_of(files_.list(kRunFiles), is_later)) throw;
    throw FileError(files_.path_of(""), FileError::kTakenOver);
  }
}

// Of two runs that begin at once, one sees the other, since each makes its subfolder before it
// looks.
void StateFolder::shut_out_earlier_runs() {
  files_.make_folder(kRunFiles);
  files_.make_folder(drafts_);
  files_.sync("");
  files_.sync(kRunFiles);
  for (const std::string& name : files_.list(kRunFiles)) {
    const std::uint32_t run = run_of_drafts(name);
    if (run > run_) throw FileError(files_.path_of(""), FileError::kTakenOver);
    if (run != 0 && run != run_) files_.remove(run_file(name));
  }
}

// A run makes an attempt's folder, and the link, before it logs them.
void StateFolder::find_unrecorded(ensemble::Member& member, std::uint32_t last_run) {
  const auto note = [&](std::uint32_t number) {
    member.note({.number = number, .run = last_run, .ending = Ending::kStopped}, {});
  };
  const Strings names = files_.list(member.name);
  for (const std::string& name : names) {
    if (const std::uint32_t number = number_after("", name)) note(number);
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
  shut_out_earlier_runs();
  History history = read_history(files_).value_or(History{.model = model});
  require_model(files_, history, model);
  const std::uint32_t last = history.runs.empty() ? 0 : history.runs.back().number;
  history.close_attempts();
  history.begin_run(run, members, retry_failed);
  const Strings listing = files_.list("");
  const std::set<std::string> present(listing.begin(), listing.end());
  for (ensemble::Member& member : history.members) {
    if (member.state() != ensemble::MemberState::kDone && present.contains(member.name))
      find_unrecorded(member, last);
  }
  publish("history", run_file("history"), [&](const std::string& draft) {
    files_.append(draft, encode_history(history));
    files_.sync(draft);
  });
  files_.sync(kRunFiles);
  for (const std::string& name : files_.list(kRunFiles)) {
    if (run_of_log(name) != 0 && run_of_log(name) < run_) files_.remove(run_file(name));
  }
}

// Only a change is sure to reach an NFS server.
void StateFolder::confirm() {
  publish("probe", formatted("{}/probed-{}", drafts_, self_),
          [&](const std::string& draft) { files_.append(draft, ""); });
}

History StateFolder::read() {
  std::optional<History> history = read_history(files_);
  if (!history) throw FileError(files_.path_of(run_file("history")), ENOENT);
  if (history->runs.back().number != run_)
    throw FileError(files_.path_of(""), FileError::kTakenOver);
  for (const std::string& log : logs_of(files_, run_)) files_.sync(log);
  files_.sync(kRunFiles);
  return std::move(*history);
}

std::uint32_t StateFolder::make_attempt(const std::string& member, std::uint32_t number) {
  // Its two files keep another machine's rename from replacing the folder.
  publish("attempt", attempt_folder(member, number), [&](const std::string& draft) {
    files_.make_folder(draft);
    files_.append(draft + "/stdout", "");
    files_.append(draft + "/stderr", "");
    files_.make_folder(member);
  });
  std::uint32_t previous = 0;
  for (const std::string& name : number > 1 ? files_.list(member) : Strings{}) {
    const std::uint32_t prepared = number_after(kPrepared, name);
    if (prepared < number) previous = std::max(previous, prepared);
  }
  return previous;
}

void StateFolder::mark_done(const std::string& member, std::uint32_t number) {
  const std::string link = member + "/done";
  files_.sync_all(attempt_folder(member, number));
  files_.sync(member);
  files_.sync("");
  if (!files_.read_link(link)) {
    publish("done", link,
            [&](const std::string& draft) { files_.make_link(draft, std::to_string(number)); });
  }
  files_.sync(member);
}

void StateFolder::log(std::string_view lines) {
  const std::string name = run_file(formatted("{}{}-{}", kLog, run_, self_));
  files_.append(name, lines);
  files_.sync(name);
  if (!std::exchange(has_log_, true)) files_.sync(kRunFiles);
}

}  // namespace tidelock::launch
