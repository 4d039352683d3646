// The `tidelock` command, which finds, watches, stops and injects faults into running jobs.

#include <CLI/CLI.hpp>

#include "base/format.hpp"
#include "launch/ensemble/ensemble_command.hpp"
#include "launch/report/report.hpp"
#include "launch/system/command.hpp"
#include "launch/tool/actions.hpp"
#include "launch/tool/add.hpp"
#include "launch/tool/checkpoints.hpp"
#include "launch/tool/save.hpp"
#include "launch/tool/status.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

// Left to itself, CLI11 would read 010 as octal.
const CLI::Validator kDecimal(
    [](std::string& text) {
      text = std::to_string(parse_integer(text, "a rank or port", 0, kMaxRanks));
      return std::string();
    },
    "");

CLI::App* add_job_command(CLI::App& app, Choice& choice, const char* name, const char* purpose) {
  CLI::App* command = app.add_subcommand(name, purpose);
  auto* job =
      command->add_option("--job", choice.job, "From `tidelock jobs` (default: your only job)");
  command->add_option("--host", choice.host, "The machine to ask (default: any that answers)");
  auto* key = command->add_option("--key-file", choice.key_file,
                                  "The job's key, to ask --host from anywhere");
  command->add_option("--port", choice.port, "The port of --host (default: 7460)")
      ->transform(kDecimal)
      ->needs(key);
  key->excludes(job);
  return command;
}

void list_jobs(bool as_json) {
  Json jobs = Json::array();
  std::string table = formatted("{:<14}{:>7}  {:<24}{}\n", "JOB", "RANKS", "PROGRAM", "MACHINES");
  for (const JobNote& note : running_jobs()) {
    Strings names;
    for (const Host& host : note.hosts) names.push_back(host.name);
    jobs.push_back(
        {{"job", note.id}, {"ranks", note.ranks}, {"program", note.program}, {"machines", names}});
    table += formatted("{:<14}{:>7}  {:<22}  {}\n", note.id, note.ranks, printable(note.program),
                       list_names(names));
  }
  fmt::print("{}", as_json ? to_text(jobs, 2) + "\n" : table);
}

int run(int argc, char** argv) {
  // It shares most of its options with mpiexec, and so their parser.
  if (argc > 1 && argv[1] == std::string_view("ensemble"))
    return run_ensemble({argv + 2, argv + argc});
  CLI::App app(
      "Finds, watches and stops your running Tidelock jobs, and rehearses faults in them.");
  app.set_version_flag("-V,--version", "tidelock " TIDELOCK_VERSION);
  app.require_subcommand(1);
  Choice choice;
  bool as_json = false;

  app.add_subcommand("ensemble", "Run an unchanged MPI program once for each member");

  CLI::App* jobs =
      app.add_subcommand("jobs", "List your jobs that run on, or started from, this host");
  jobs->add_flag("--json", as_json, "Print JSON");
  jobs->callback([&] { list_jobs(as_json); });

  bool for_prometheus = false;
  double interval_s = 0.5;
  CLI::App* status = add_job_command(
      app, choice, "status", "Show progress, who holds it up, unsaved work, machines and locks");
  auto* json = status->add_flag("--json", as_json, "Print JSON");
  status->add_flag("--prometheus", for_prometheus, "Print Prometheus's text format")
      ->excludes(json);
  status->add_option("--interval", interval_s, "Seconds over which to measure rates (default: 0.5)")
      ->check(CLI::Range(0.0, 5.0));
  status->callback([&] {
    const Json state = gather_status(contact_job(choice), from_seconds(interval_s));
    fmt::print("{}", as_json          ? to_text(state, 2) + "\n"
                     : for_prometheus ? status_for_prometheus(state)
                                      : status_as_text(state));
  });

  add_job_command(app, choice, "ranks", "List each rank's machine, process and state")
      ->callback([&] { fmt::print("{}", rank_table(gather_status(contact_job(choice), 0s))); });

  Fault failure{.kind = "kill"};
  CLI::App* fail =
      add_job_command(app, choice, "fail", "Make a hung rank fail, so that the others go on");
  fail->add_option("rank", failure.rank, "A rank, by its number in the job")
      ->transform(kDecimal)
      ->required();
  fail->callback([&] { fmt::print("{}\n", inject_fault(contact_job(choice), failure)); });

  std::optional<std::string> member;
  CLI::App* stop = add_job_command(app, choice, "stop",
                                   "End a job on every machine, with or without its mpiexec");
  stop->add_option("--member", member, "End only this member's attempt, and hold the member back");
  stop->callback([&] {
    const Contact contact = contact_job(choice);
    fmt::print("{}\n", member ? stop_member(contact, *member) : stop_job(contact));
  });

  CLI::App* resume =
      add_job_command(app, choice, "resume", "Let a member that was stopped run again");
  resume->add_option("--member", member, "Its name")->required();
  resume->callback([&] { fmt::print("{}\n", resume_member(contact_job(choice), member.value())); });

  double patience_s = 60;
  CLI::App* save =
      add_job_command(app, choice, "save", "Have every program that offers its state save it now");
  save->add_option("--wait", patience_s, "Seconds to wait for offers (default: 60)")
      ->check(CLI::Range(0.0, 1e6));
  save->callback(
      [&] { fmt::print("{}\n", save_now(contact_job(choice), from_seconds(patience_s))); });

  std::string drained;
  bool undo = false;
  CLI::App* drain = add_job_command(app, choice, "drain", "Ask a job to move off a machine");
  drain->add_option("machine", drained, "A machine's name, or its number from 0")->required();
  drain->add_flag("--undo", undo, "Take that back");
  drain->callback([&] { fmt::print("{}\n", drain_machine(contact_job(choice), drained, undo)); });

  std::string added;
  CLI::App* add = add_job_command(app, choice, "add", "Start a machine that joins a running job");
  add->add_option("machine", added, "HOST[:SLOTS] (default: a stand-in beside mpiexec)");
  add->callback([&] { fmt::print("{}\n", add_machine(choice, added)); });

  Fault fault;
  CLI::App* inject =
      add_job_command(app, choice, "fault", "Kill, pause or silence a rank or a machine");
  inject->add_option("kind", fault.kind, "A pause ends after 10 s; silence lasts")
      ->required()
      ->check(CLI::IsMember({"kill", "pause", "silence"}));
  auto* victim = inject->add_option_group("victim");
  victim->add_option("--rank", fault.rank, "A rank, by its number in the job")->transform(kDecimal);
  victim->add_option("--machine", fault.machine, "A machine's name, or its number from 0");
  victim->require_option(1);
  inject->add_option("--for", fault.seconds, "Seconds until a pause or silence ends; 0 for never")
      ->check(CLI::Range(0.0, 1e6));
  inject->callback([&] { fmt::print("{}\n", inject_fault(contact_job(choice), fault)); });

  std::string folder;
  bool whole = true;
  CLI::App* checkpoints =
      app.add_subcommand("checkpoints", "List and verify what a checkpoint folder holds");
  checkpoints->add_option("folder", folder, "As given to mpiexec --checkpoint-dir")->required();
  checkpoints->add_flag("--json", as_json, "Print JSON");
  checkpoints->callback([&] { whole = show_checkpoints(folder, as_json); });

  std::string record;
  bool as_html = false;
  CLI::App* report =
      app.add_subcommand("report", "Say where a run's time went, and what it has lost");
  report->add_option("path", record, "A file of --events, or an ensemble's folder")->required();
  report->add_flag("--html", as_html, "Print one self-contained page, with a timeline")
      ->excludes(report->add_flag("--json", as_json, "Print JSON"));
  report->callback([&] {
    const auto form = as_json ? report_as_json : as_html ? report_as_html : report_as_text;
    fmt::print("{}", form(read_report(record)));
  });

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return whole ? 0 : 1;
}

}  // namespace
}  // namespace tidelock::launch

int main(int argc, char** argv) {
  return tidelock::launch::run_command([&] { return tidelock::launch::run(argc, argv); });
}
