#include "launch/ensemble/ensemble_command.hpp"

#include <filesystem>

#include "base/format.hpp"
#include "launch/ensemble/ensemble.hpp"
#include "launch/ensemble/member_names.hpp"
#include "launch/front/launcher.hpp"
#include "launch/machine/rank_spec.hpp"
#include "launch/plan/make_plan.hpp"
#include "launch/plan/options.hpp"
#include "launch/system/files.hpp"
#include "launch/system/processors.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

EnsemblePlan& wishes(GivenOption& use) { return use.request.plan.ensemble; }

auto text_for(std::string EnsemblePlan::*field) {
  return [field](GivenOption& use) { wishes(use).*field = use.values[0]; };
}

auto budget_for(std::uint32_t EnsemblePlan::*field) {
  return [field](GivenOption& use) {
    wishes(use).*field = parse_integer(use.values[0], use.name, 0, 1'000'000);
  };
}

auto seconds_for(double EnsemblePlan::*field) {
  return
      [field](GivenOption& use) { wishes(use).*field = parse_seconds(use.values[0], use.name, 0); };
}

void set_members(GivenOption& use, std::size_t count, const Strings& names) {
  if (wishes(use).member_count != 0 && (!names.empty() || !wishes(use).member_names.empty()))
    throw UserError(use.name + " comes after another list of members; give one");
  wishes(use).member_count = count;
  wishes(use).member_names = names;
}

std::vector<Option> own_options() {
  return {
      {"--state", "DIR", "keep the members' folders in DIR, which every host must see",
       text_for(&EnsemblePlan::state_dir)},
      {"--members", "N", "run N members, which are numbered from 0",
       [](GivenOption& use) {
         set_members(use, parse_integer(use.values[0], use.name, 1, kMostMembers), {});
       }},
      {"--members-from", "FILE", "run a member for each line of FILE, which is its name",
       [](GivenOption& use) {
         const std::string& path = use.values[0];
         const Strings names = parse_member_names(read_file(path, "list of members"), path);
         set_members(use, names.size(), names);
       }},
      {"-n -np", "N", "give each member N ranks",
       [](GivenOption& use) {
         use.program.ranks = parse_integer(use.values[0], use.name, 1, kMaxRanks);
       }},
      {"--prepare", "COMMAND", "run this in each attempt's folder, to bring in its files",
       text_for(&EnsemblePlan::prepare)},
      {"--check", "COMMAND", "run this there after a status of 0; the member is done if it passes",
       text_for(&EnsemblePlan::check)},
      {"--stdin", "FILE", "feed rank 0 with this file of the attempt's folder",
       text_for(&EnsemblePlan::stdin_file)},
      {"--max-restarts", "N",
       "start a member again up to N times after a lost machine, a kill or a stall (default: 5)",
       budget_for(&EnsemblePlan::max_restarts)},
      {"--max-retries", "N", "and up to N times after a failure of its own (default: 0)",
       budget_for(&EnsemblePlan::max_retries)},
      {"--retry-failed", "", "give the members that failed in earlier runs new budgets",
       [](GivenOption& use) { wishes(use).retry_failed = true; }},
      {"--stall-after", "SECONDS",
       "restart a member whose rank spends this long in one blocking call (default: never)",
       seconds_for(&EnsemblePlan::stall_after_s)},
      {"--attempt-timeout", "SECONDS",
       "restart a member whose attempt lasts this long (default: never)",
       seconds_for(&EnsemblePlan::attempt_timeout_s)},
      {"--leave-slow", "", "restart the members on a slow machine elsewhere",
       [](GivenOption& use) { wishes(use).leave_slow = true; }},
      {"--slots -ppn --npernode", "K",
       "give each machine K slots (default: as its hostfile line says, or a share of this host)",
       [](GivenOption& use) {
         use.request.order.per_host = parse_integer(use.values[0], use.name, 1, kMostSlots);
       }},
  };
}

// Those of mpiexec's options that mean the same here, each by its first name.
std::vector<Option> all_options() {
  const Strings shared = split(
      "--machines -f -H --self --key-file --port --iface --launcher --launcher-exec --fanout "
      "--start-timeout --timeout --linger --expel-after --hold-limit --initial-errhandler -x -genv "
      "--grace --checkpoint-every --checkpoint-keep --restore-before "
      "-env --map-by --bind-to --events -disable-auto-cleanup -envall -envlist --mca -h",
      " ");
  std::vector<Option> all = own_options();
  std::ranges::copy_if(options(), std::back_inserter(all), [&](const Option& option) {
    return std::ranges::count(shared, split(option.names, " ")[0]) > 0;
  });
  return all;
}

void require_essentials(const EnsemblePlan& ensemble, const Program& program) {
  const char* missing = ensemble.state_dir.empty()   ? "--state DIR, for the members' folders"
                        : ensemble.member_count == 0 ? "--members N or --members-from FILE"
                        : program.ranks == 0         ? "-n, the number of ranks of each member"
                        : program.command.empty()    ? "a program to run"
                                                     : nullptr;
  if (missing != nullptr)
    throw UserError(formatted("an ensemble needs {}; see tidelock ensemble --help", missing));
}

bool has_terminal() {
  const char* kind = std::getenv("TERM");
  return isatty(STDERR_FILENO) != 0 && (kind == nullptr || std::string_view(kind) != "dumb");
}

// A job with a rank in every slot has the right hosts. This takes those ranks out again.
Plan plan_empty_job(CommandLine request) {
  const Rank ranks = std::exchange(request.plan.programs[0].ranks, 0);
  const bool has_slots = request.order.per_host != 0;
  Plan plan = make_plan(std::move(request));
  plan.machine_of.clear();
  plan.programs[0].ranks = ranks;
  plan.reads_stdin = false;
  if (plan.stand_ins && !has_slots) {
    const std::size_t machines = plan.hosts.size();
    const std::size_t room = processors_by("core").size() / plan.units_per_rank;
    for (Host& host : plan.hosts) host.slots = std::max(room, ranks + machines - 1) / machines;
  }
  std::size_t slots = 0;
  for (const Host& host : plan.hosts) slots += host.slots;
  if (slots >= ranks) return plan;
  throw UserError(
      formatted("a member needs {} slots, and the machines have {} in all; {}", ranks, slots,
                plan.remote.by_srun ? "ask Slurm for more with --ntasks-per-node" : "see --slots"));
}

Plan plan_ensemble(CommandLine request) {
  // A member may itself run this command, and a first attempt has neither.
  unsetenv("TIDELOCK_CAUSE");
  unsetenv("TIDELOCK_PREVIOUS");
  Plan plan = plan_empty_job(std::move(request));
  fs::path folder;
  for (const fs::path& part : fs::absolute(plan.ensemble.state_dir)) {
    if (!part.empty() && part != ".") folder /= part;
  }
  plan.ensemble.state_dir = folder;
  plan.commands += pack(plan.ensemble);
  plan.remote.mpiexec = fs::path(plan.remote.mpiexec).replace_filename("mpiexec");
  plan.ensemble.shows_progress = has_terminal();
  const auto program = find_executable(plan, plan.self.value_or(0), plan.programs[0], 0);
  plan.ensemble.program_path = fs::path(program->path).lexically_normal();
  return plan;
}

void check_folder(const Plan& plan) try {
  RealFileTree files(plan.ensemble.state_dir);
  files.list("");  // which says best if it is no folder
  if (const auto history = read_history(files)) require_model(files, *history, model_of(plan));
} catch (const protocol::disk::FileError& error) {
  throw UserError(error.what());
}

}  // namespace

int run_ensemble(const Strings& arguments) {
  const std::vector<Option> table = all_options();
  CommandLine request = parse_one_program(arguments, table, "tidelock ensemble");
  if (request.action == CommandLine::Action::kHelp) {
    fmt::print(
        "Usage: tidelock ensemble --state DIR --members N -n RANKS [OPTIONS] -- PROGRAM "
        "[ARGUMENTS]\n"
        "Runs an unchanged MPI program once for each member, and again where a machine fails.\n"
        "The same command goes on where the last one stopped. Its status is 0 if all members are\n"
        "done, 75 if some remain to be run, and 1 if some have failed. It is 2 for a wrong\n"
        "command, and 126 or 127 if the program cannot be run.\n\n{}",
        describe_options(table));
    return 0;
  }
  require_essentials(request.plan.ensemble, request.plan.programs[0]);
  Plan plan = plan_ensemble(std::move(request));
  check_folder(plan);
  return run_launcher(std::move(plan));
}

}  // namespace tidelock::launch
