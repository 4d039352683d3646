#include "launch/ensemble/ensemble.hpp"

#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/ensemble/member_words.hpp"
#include "launch/folder/checkpoint_folder.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/records.hpp"

namespace tidelock::launch {
namespace {

using protocol::kUnfinishedStatus;

constexpr Time kProgressEvery = 250ms;
constexpr Time kTryEvery = 500ms;
constexpr Time kLogRunEvery = 60s;
constexpr Time kTimeForLastRecords = 2s;

bool is_due(Time& at, Time now, Time interval) {
  if (now < at) return false;
  at = now + interval;
  return true;
}

// A full disk or a server's restart may pass.
void keep_trying(Time patience, const std::function<void()>& write) {
  using protocol::disk::FileError;
  for (const Time deadline = read_clock() + patience;; std::this_thread::sleep_for(kTryEvery)) {
    try {
      return write();
    } catch (const FileError& error) {
      if (error.code() == FileError::kTakenOver || read_clock() > deadline) throw;
    }
  }
}

}  // namespace

ensemble::Model model_of(const Plan& plan) {
  ensemble::Model model{plan.programs[0].command, plan.programs[0].ranks};
  model.command[0] = plan.ensemble.program_path;
  return model;
}

bool is_running(const std::string& folder, const ensemble::Run& last) {
  if (last.status) return false;
  const Time unheard = std::chrono::system_clock::now().time_since_epoch() - last.end * 1ms;
  return is_held(formatted("{}/{}", folder, kRunFiles)).value_or(unheard < 3 * kLogRunEvery);
}

Ensemble::Ensemble(const Plan& plan, MachineId self, const Say& say)
    : plan_(plan),
      self_(self),
      files_(new RealFileTree(plan.ensemble.state_dir)),
      claim_(plan, self, say,
             {[this](engine::Folder&) { return next_run_number(*files_); },
              [this, &say](engine::Folder& own, std::uint32_t number) {
                begin_run(number);
                engine::Folder checkpoints(own.path_of(kCheckpointFiles));
                open_catalog(say, plan_.saves, checkpoints, number);
              }}) {}

void Ensemble::begin_run(std::uint32_t number) {
  const EnsemblePlan& wishes = plan_.ensemble;
  Strings names = wishes.member_names;
  while (names.size() < wishes.member_count) names.push_back(std::to_string(names.size()));
  const ensemble::Run run{
      number, plan_.job_id(), {wishes.max_restarts, wishes.max_retries}, date(), date()};
  StateFolder(*files_, number, self_).begin_run(model_of(plan_), run, names, wishes.retry_failed);
}

protocol::checkpoint::Disk& Ensemble::begin() {
  files_->keep_to_present_folder();
  folder_ = new StateFolder(*files_, claim_.hold(), self_);
  scheduler_.emplace(folder_->read_start(), plan_.ensemble.leave_slow,
                     static_cast<ensemble::Scheduler::Host&>(*this));
  recorder_ = new Recorder(*folder_);
  return start_disk();
}

void Ensemble::ended(protocol::AttemptId id, const protocol::AttemptResult& result) {
  scheduler_->ended(id, result);
  const ensemble::Member& member = scheduler_->history().members[id.member];
  const ensemble::Attempt& attempt = member.attempts.back();
  if (attempt.ending == ensemble::Ending::kDone) retire_checkpoints(id.member);
  if (attempt.ending == ensemble::Ending::kDone && !scheduler_->is_leading() &&
      attempt.hosts.at(0) == machine_name(self_))
    done_lately_.push_back({member.name, attempt});
}

// Results get as long to find room as an attempt's folder does.
auto Ensemble::ending(const std::vector<protocol::MachineOffer>& offers) -> std::optional<Ending> {
  const std::optional<Ending> found = scheduler_->ending(offers);
  const bool may_pass =
      !recorder_->trouble().empty() &&
      clock_.running() - untroubled_at_ < from_seconds(plan_.limits.expel_after_s);
  if (!found || may_pass) {
    if (last_writes_) last_writes_->abandon();
    return std::nullopt;
  }
  return recorder_->trouble().empty() ? after_last_writes(*found) : found;
}

AttemptSetup Ensemble::setup(protocol::AttemptId id) {
  const ensemble::Member& member = scheduler_->history().members[id.member];
  Strings settings{"TIDELOCK_MEMBER=" + member.name, formatted("TIDELOCK_ATTEMPT={}", id.number),
                   formatted("TIDELOCK_RANKS={}", plan_.programs[0].ranks)};
  if (member.attempts.size() > 1)
    settings.push_back(formatted("TIDELOCK_CAUSE={}", name_of(member.attempts.end()[-2].ending)));
  StateFolder* const folder = folder_;
  const std::string name = member.name;
  const std::uint32_t known = member.prepared;
  std::uint32_t made = known;
  for (const ensemble::Attempt& each : member.attempts) {
    if (each.ending == ensemble::Ending::kPrepare) made = std::max(made, each.number);
  }
  const auto path_of = [name, files = files_](std::uint32_t number) {
    return files->path_of(attempt_folder(name, number));
  };
  const auto previous =
      std::async(std::launch::deferred, &StateFolder::previous, folder, name, id.number, known)
          .share();
  const auto environment = [=] {
    Strings all = settings;
    if (previous.get() != 0) all.push_back("TIDELOCK_PREVIOUS=" + path_of(previous.get()));
    return all;
  };
  const Time patience = from_seconds(plan_.limits.expel_after_s);
  return {.folder = path_of(id.number),
          .turns_file = files_->path_of(folder->turns_file()),
          .turns_byte = static_cast<std::int64_t>(id.token()),
          .environment = environment,
          .make_folder =
              [=] { keep_trying(patience, [&] { folder->make_attempt(name, id.number, made); }); },
          .note_prepared = [=] { folder->mark_prepared(name, id.number, previous.get()); },
          .try_writing = [=] { folder->try_writing(); },
          .sync_files =
              [files = files_](const std::string& path) {
                files->sync_all(std::filesystem::relative(path, files->path_of("")));
              }};
}

ensemble::Date Ensemble::date() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

Json& Ensemble::add_event(std::string_view event, const std::string& text) {
  Json& record = events_.emplace_back(new_record(plan_, event, self_, self_));
  record["text"] = printable(text);
  return record;
}

void Ensemble::record(const ensemble::Member& member) {
  recorder_->record({member.name, member.attempts.back()});
}

// Whoever records a failure tells of it, so none is missed when the lead passes on.
void Ensemble::tell_of_failures() {
  for (const auto& [name, attempt] : recorder_->take_failures()) {
    const ensemble::Member& member =
        *std::ranges::find(scheduler_->history().members, name, &ensemble::Member::name);
    const bool is_last = member.failed && attempt.number == member.last_number();
    const std::string folder = files_->path_of(attempt_folder(name, attempt.number));
    add_event(is_last ? "member_failed" : "attempt_ended",
              is_last ? formatted("member {} failed in {}; see {}", name, describe(attempt), folder)
                      : formatted("member {} must start again after {}", name, describe(attempt)))
        .update(
            {{"member", name}, {"attempt", attempt.number}, {"cause", name_of(attempt.ending)}});
  }
}

void Ensemble::log_run(std::optional<int> status) {
  ensemble::Run run = scheduler_->history().runs.back();
  run.end = date();
  run.status = status;
  recorder_->log(encode_run(run));
}

// A machine whose folder hangs can neither end its attempts nor lead. It goes as by a crash, once
// it has said why, since its threads may never return.
void Ensemble::watch_folder() {
  if (is_leaving_) raise(SIGKILL);
  clock_.advance();
  const Time now = clock_.running();
  const bool is_idle = recorder_->is_idle();
  const Time interval = from_seconds(plan_.limits.expel_after_s) / FolderWatch::kLooksPerPatience;
  if (!is_idle && scheduler_->tally().running == 0) look_at_ = now + interval;  // as in tick()
  if (is_idle && is_due(look_at_, now, interval))
    recorder_->look_after(std::exchange(done_earlier_, std::exchange(done_lately_, {})));
  is_leaving_ =
      watch_.hangs_only_here(now, !is_idle && recorder_->trouble().empty(), files_->syncs_done());
  if (is_leaving_)
    add_event("ensemble_folder",
              formatted("{} leaves the run, since {} hangs there and works elsewhere",
                        machine_name(self_), files_->path_of("")));
}

std::uint64_t Ensemble::try_folder() {
  if (recorder_->is_idle()) {
    recorder_->confirm();
    recorder_->look_after({});
  }
  return files_->syncs_done();
}

auto Ensemble::tick(Time now) -> std::optional<Ending> {
  const std::string trouble = recorder_->trouble();
  if (recorder_->is_taken_over()) {
    if (std::exchange(has_given_up_, true)) return std::nullopt;
    return Ending{kUnfinishedStatus, recorder_->trouble()};
  }
  watch_folder();
  if (trouble.empty()) untroubled_at_ = clock_.running();
  if (!scheduler_->is_leading()) return std::nullopt;
  if (!std::exchange(has_trouble_, !trouble.empty()) && !trouble.empty())
    add_event("ensemble_folder", trouble + "; no member starts until results can be recorded");
  // The run ends only while the recorder is idle, which a slow folder might never let it be.
  if (scheduler_->tally().running == 0 && !recorder_->is_idle()) confirm_at_ = now + kConfirmEvery;
  if (is_due(confirm_at_, now, kConfirmEvery)) recorder_->confirm();
  if (is_due(log_run_at_, now, kLogRunEvery)) log_run(std::nullopt);
  if (plan_.ensemble.shows_progress && is_due(progress_at_, now, kProgressEvery)) {
    const std::string text = describe_progress(scheduler_->tally(), scheduler_->time_left());
    if (std::exchange(progress_told_, text) != text) add_event("progress", text);
  }
  return std::nullopt;
}

void Ensemble::exchange_events(Json& records) {
  if (recorder_ == nullptr) return;
  tell_of_failures();
  for (const Json& record : records) {
    if (record.contains("machine")) recorder_->log(encode_event(to_text(record)));
  }
  for (Json& own : std::exchange(events_, Json::array())) records.push_back(std::move(own));
}

void Ensemble::finish(Json& outcome, bool was_concluded) {
  if (plan_.self && outcome.at("retired")) {  // the run goes on without this command
    outcome["ensemble_status"] = 0;
    return;
  }
  const bool counts = outcome.at("majority") && !recorder_->is_taken_over();
  const int agreed = outcome.at("status");
  // While a machine is silent, the leader's last word travels as an abort, but with no reason.
  const bool is_leaders =
      was_concluded || (outcome.value("reason", "").empty() && !outcome.at("retired"));
  // It can come before the results that it rests on.
  const bool is_behind = is_leaders && agreed <= 1 && scheduler_->tally().left() > 0;
  const std::string reason = outcome.value("reason", "");
  const bool holds =
      is_behind || reason == kUnwrittenReason || reason.ends_with(protocol::kUnreadableQueue) ||
      agreed == protocol::kUnrunnableStatus || agreed == scheduler_->tally().status();
  const int status = counts && holds ? agreed : kUnfinishedStatus;
  outcome["ensemble_status"] = status;
  if (!counts) return;
  // A result that the leader could not record does not count.
  const bool is_unrecorded = reason.starts_with(files_->path_of("") + "/");
  if (!is_behind && !is_unrecorded && recorder_->trouble().empty())
    outcome["summary"] = describe_end(scheduler_->history());
  const bool is_first = outcome.at("first_live");
  if (is_first) log_run(status);
  recorder_->is_idle(kTimeForLastRecords);  // every machine has just logged its time
  if (is_first) claim_.release();
}

}  // namespace tidelock::launch
