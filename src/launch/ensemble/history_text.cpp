#include "launch/ensemble/history_text.hpp"

#include <algorithm>
#include <map>

#include "base/format.hpp"
#include "launch/link/json.hpp"
#include "protocol/disk/checksum.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::launch {
namespace {

using ensemble::History;
using protocol::disk::FileError;

constexpr int kVersion = 2;
constexpr std::size_t kPrefix = 17;  // a checksum and a space

std::string prefix_for(std::string_view text) {
  return formatted("{:016x} ", protocol::disk::checksum(std::as_bytes(std::span(text))));
}

std::string line_of(const Json& record) {
  const std::string text = to_text(record);
  return prefix_for(text) + text + "\n";
}

// Not an object unless the line is whole.
Json record_in(std::string_view line) {
  if (line.size() < kPrefix || !line.starts_with(prefix_for(line.substr(kPrefix)))) return {};
  return Json::parse(line.substr(kPrefix), nullptr, false);
}

// A name or an argument need not be UTF-8, as JSON's strings must.
Json exact(const std::string& text) {
  if (Json::parse(to_text(text)) == text) return text;
  return std::vector<std::uint8_t>(text.begin(), text.end());
}

std::string from_exact(const Json& value) {
  if (value.is_string()) return value;
  const std::vector<std::uint8_t> bytes = value;
  return {bytes.begin(), bytes.end()};
}

ensemble::Run run_in(const Json& record) {
  ensemble::Run run{.number = record.at("number"),
                    .job = record.at("job"),
                    .budgets = {record.at("max_restarts"), record.at("max_retries")},
                    .start = record.at("start"),
                    .end = record.at("end")};
  if (!record.at("status").is_null()) run.status = record.at("status").get<int>();
  return run;
}

// Each throws some std::exception at a record that makes no sense.
class Reader {
 public:
  explicit Reader(History& history) : history_(history) {
    for (const ensemble::Member& member : history.members)
      index_.emplace(member.name, index_.size());
  }

  void take_from_history(const Json& record) {
    const std::string kind = record.at("record");
    if (kind == "run") {
      history_.runs.push_back(run_in(record));
    } else if (kind == "member") {
      history_.members.push_back({from_exact(record.at("name")), record.at("listed"),
                                  record.at("failed"), record.at("forgiven"),
                                  record.at("prepared")});
      history_.members.back().marked = record.value("marked", false);
      if (!index_.emplace(history_.members.back().name, index_.size()).second)
        throw std::invalid_argument("a name repeats");
    } else {
      take(record, {UINT32_MAX, UINT32_MAX});  // the member's own record says whether it has failed
    }
  }

  void take_from_log(const Json& record) {
    ensemble::Run& run = history_.runs.back();
    take(record, run.budgets);
    run.end = std::max(run.end, record.value("end", ensemble::Date{}));
    run.end = std::max(run.end, record.value("start", ensemble::Date{}));
    if (record.at("record") == "run" && !run.status) run.status = run_in(record).status;
  }

 private:
  void take(const Json& record, const ensemble::Budgets& budgets) {
    if (record.at("record") == "event") history_.events.push_back(to_text(record.at("event")));
    if (record.at("record") != "attempt") return;
    history_.members[index_.at(from_exact(record.at("member")))].note(
        {.number = record.at("number"),
         .run = record.at("run"),
         .hosts = record.at("hosts"),
         .start = record.at("start"),
         .end = record.at("end"),
         .ending = ensemble::ending_named(record.at("ending").get<std::string>()).value(),
         .reason = record.at("reason"),
         .excused = record.value("excused", false)},
        budgets);
  }

  History& history_;
  std::map<std::string, std::size_t> index_;
};

}  // namespace

std::string encode_attempt(const std::string& member, const ensemble::Attempt& attempt) {
  return line_of({{"record", "attempt"},
                  {"member", exact(member)},
                  {"number", attempt.number},
                  {"run", attempt.run},
                  {"hosts", attempt.hosts},
                  {"start", attempt.start},
                  {"end", attempt.end},
                  {"ending", name_of(attempt.ending)},
                  {"reason", attempt.reason},
                  {"excused", attempt.excused}});
}

std::string encode_run(const ensemble::Run& run) {
  return line_of({{"record", "run"},
                  {"number", run.number},
                  {"job", run.job},
                  {"max_restarts", run.budgets.restarts},
                  {"max_retries", run.budgets.retries},
                  {"start", run.start},
                  {"end", run.end},
                  {"status", run.status ? Json(*run.status) : Json()}});
}

std::string encode_event(const std::string& event) {
  return line_of({{"record", "event"}, {"event", Json::parse(event)}});
}

std::string encode_history(const History& history) {
  std::string rest;
  for (const ensemble::Run& run : history.runs) rest += encode_run(run);
  for (const ensemble::Member& member : history.members) {
    rest += line_of({{"record", "member"},
                     {"name", exact(member.name)},
                     {"listed", member.listed},
                     {"failed", member.failed},
                     {"forgiven", member.forgiven},
                     {"prepared", member.prepared},
                     {"marked", member.marked}});
    for (const ensemble::Attempt& each : member.attempts) rest += encode_attempt(member.name, each);
  }
  for (const std::string& event : history.events) rest += encode_event(event);
  Json command = Json::array();
  for (const std::string& word : history.model.command) command.push_back(exact(word));
  return line_of({{"record", "ensemble"},
                  {"version", kVersion},
                  {"command", command},
                  {"ranks", history.model.ranks},
                  {"stamped", true},
                  {"records", std::ranges::count(rest, '\n')}}) +
         rest;
}

History decode_history(std::string_view text, const std::string& path) try {
  const Strings lines = split(text, "\r\n");
  const Json head = record_in(lines.at(0));
  if (head.at("version").get<int>() > kVersion) throw FileError(path, FileError::kLaterVersion);
  History history{.model = {.ranks = head.at("ranks")}, .marks_finished = head.at("version") != 1};
  history.is_stamped = head.value("stamped", false);
  for (const Json& word : head.at("command")) history.model.command.push_back(from_exact(word));
  Reader reader(history);
  for (const std::string& line : std::span(lines).subspan(1)) {
    reader.take_from_history(record_in(line));
  }
  if (head.at("records") != lines.size() - 1 || history.runs.empty())
    throw FileError(path, FileError::kDamaged);
  return history;
} catch (const FileError&) {
  throw;
} catch (const std::exception&) {
  throw FileError(path, FileError::kDamaged);
}

void apply_log(std::string_view text, History& history) {
  Reader reader(history);
  for (const std::string& line : split(text, "\r\n")) {
    try {
      reader.take_from_log(record_in(line));
    } catch (const std::exception&) {
      continue;  // its machine died while it wrote, or is writing now
    }
  }
}

}  // namespace tidelock::launch
