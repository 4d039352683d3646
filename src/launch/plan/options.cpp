#include "launch/plan/options.hpp"

#include <sched.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <span>

#include "base/format.hpp"
#include "launch/system/files.hpp"
#include "launch/system/text.hpp"
#include "protocol/timing.hpp"

namespace tidelock::launch {
namespace {

constexpr auto kPlacement = Option::Scope::kPlacement;
constexpr auto kProgram = Option::Scope::kProgram;

Rank count(const GivenOption& use) { return parse_integer(use.values[0], use.name, 1, kMaxRanks); }

std::string one_of(const GivenOption& use, const std::string& value, std::string_view choices) {
  const Strings allowed = split(choices, ", ");
  if (std::ranges::find(allowed, value) != allowed.end()) return value;
  throw UserError(formatted("{} takes one of {}; not '{}'", use.name, choices, use.values[0]));
}

Strings fields(const GivenOption& use) {
  Strings parts = split(boost::to_lower_copy(use.values[0]), ":,");
  if (parts.empty()) throw UserError(use.name + " needs a value");
  return parts;
}

// What follows the unit must be harmless to ignore, or say how many units each rank gets.
void apply_modifiers(GivenOption& use, std::span<const std::string> modifiers) {
  for (const std::string& modifier : modifiers) {
    if (modifier.starts_with("pe=") || boost::all(modifier, boost::is_digit())) {
      (modifier.starts_with("pe=") ? use.request.cores_per_rank : use.request.plan.units_per_rank) =
          parse_integer(modifier.substr(modifier.find('=') + 1), use.name, 1, CPU_SETSIZE);
    } else {
      one_of(use, modifier,
             "PE=N, oversubscribe, nooversubscribe, overload-allowed, if-supported, span, "
             "corecpus, hwtcpus, report");
    }
  }
}

void map_by(GivenOption& use) {
  const Strings parts = fields(use);
  std::size_t used = 1;
  if (parts[0] == "ppr" && parts.size() >= 3 && parts[2] == "node") {
    use.request.order.per_host = parse_integer(parts[1], use.name, 1, kMaxRanks);
    used = 3;
  } else if (use.values[0].starts_with(':') || parts[0] == "oversubscribe") {
    used = 0;
  } else {
    // Within a host, ranks take the units of --bind-to in turn whichever of these is named.
    const std::string unit =
        one_of(use, parts[0], "seq, node, slot, core, hwthread, socket, package, numa, ppr:N:node");
    use.request.order.way = unit == "seq"    ? RankOrder::Way::kAsListed
                            : unit == "node" ? RankOrder::Way::kRoundRobin
                                             : RankOrder::Way::kHostByHost;
  }
  apply_modifiers(use, std::span(parts).subspan(used));
}

void bind_to(GivenOption& use) {
  const Strings parts = fields(use);
  apply_modifiers(use, std::span(parts).subspan(1));
  std::string unit = parts[0];
  if (unit.ends_with('s')) unit.pop_back();
  if (unit == "thread") unit = "hwthread";
  if (unit == "package") unit = "socket";
  if (unit == "ldom") unit = "numa";
  use.request.plan.bind_to = one_of(use, unit, "auto, none, hwthread, core, socket, numa");
}

std::string setting(const GivenOption& use) { return use.values[0] + "=" + use.values[1]; }

void export_variable(GivenOption& use) {
  const std::string& word = use.values[0];
  const bool is_first = use.request.plan.programs.empty();
  Strings& environment = is_first ? use.request.environment : use.program.environment;
  if (word.find('=') != std::string::npos) {
    environment.push_back(word);
  } else if (const char* value = std::getenv(word.c_str())) {
    environment.push_back(word + "=" + value);
    use.request.exported.push_back(environment.back());
  }
}

std::string rank_pattern(const GivenOption& use) {
  if (use.values[0].find("%r") == std::string::npos) {
    throw UserError(use.name + " needs %r, for the rank; for one file, redirect the output");
  }
  return std::filesystem::absolute(use.values[0]);
}

void output_filename(GivenOption& use) {
  const std::string stem = std::filesystem::absolute(use.values[0]);
  use.request.plan.output.stdout_pattern = stem + ".%r.out";
  use.request.plan.output.stderr_pattern = stem + ".%r.err";
}

void set_hosts(GivenOption& use, std::vector<HostEntry> hosts) {
  if (!use.request.hosts.empty()) {
    throw UserError(use.name + " comes after another list of hosts; give one for the whole job");
  }
  use.request.hosts = std::move(hosts);
}

void checkpoint_dir(GivenOption& use) {
  if (use.values[0].empty()) throw UserError(use.name + " needs a folder");
  std::string& path = use.request.plan.checkpoint_dir = std::filesystem::absolute(use.values[0]);
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
}

void ignore(GivenOption& /*use*/) {}

const std::vector<Option> kOptions = {
    {"-n -np -c", "N", "start N ranks (default: one for each slot of the hosts)",
     [](GivenOption& use) { use.program.ranks = count(use); }, kProgram},
    {"-ppn -N --npernode", "N", "put N ranks on each host",
     [](GivenOption& use) { use.request.order.per_host = count(use); }, kPlacement},
    {"--machines", "M", "run M stand-in machines on this host, with ranks in equal blocks",
     [](GivenOption& use) {
       use.request.machines = parse_integer(use.values[0], use.name, 1, 16384);
     }},
    {"--spare-machines", "K", "leave the last K machines empty, for ranks that are started later",
     [](GivenOption& use) {
       use.request.spare_machines = parse_integer(use.values[0], use.name, 0, 16384);
     }},
    {"--team-size", "K",
     "run the ranks as teams of K, each with its own MPI_COMM_WORLD, and start a team again when "
     "it loses a rank or a machine",
     [](GivenOption& use) { use.request.plan.teams.size = count(use); }},
    {"--team-span", "M", "spread each team over M machines (default: as few as can be)",
     [](GivenOption& use) {
       use.request.plan.teams.span = count(use);
       use.request.team_option = use.name;
     }},
    {"--max-restarts", "N",
     "fail if a team is killed more than N times in a row without progress (default: 5)",
     [](GivenOption& use) {
       use.request.plan.teams.max_restarts = parse_integer(use.values[0], use.name, 0, 1'000'000);
       use.request.team_option = use.name;
     }},
    {"-f --hostfile --machinefile", "FILE",
     "read the hosts from FILE (default: the Slurm or PBS allocation, or this host)",
     [](GivenOption& use) {
       set_hosts(use, parse_hostfile(read_file(use.values[0], "hostfile"), use.values[0]));
     },
     kPlacement},
    {"-H --host --hosts", "A[:SLOTS],B...", "name the hosts here",
     [](GivenOption& use) { set_hosts(use, parse_host_list(use.values[0], use.name)); },
     kPlacement},
    {"--join", "MEMBER[:PORT]",
     "with --self and --key-file, add this host to the job that runs on MEMBER",
     [](GivenOption& use) { use.request.join = use.values[0]; }},
    {"--self", "HOST", "start only this host's share; a scheduler runs the command on every host",
     [](GivenOption& use) { use.request.self = use.values[0]; }},
    {"--key-file", "FILE", "read the job's secret from FILE (needed with --self; default: random)",
     [](GivenOption& use) { use.request.key_file = use.values[0]; }},
    {"--port", "PORT",
     "TCP and UDP port of each host's engine (default: 7460, or without --self the next free)",
     [](GivenOption& use) { use.request.port = parse_integer(use.values[0], use.name, 1, 65535); }},
    {"--iface", "NAME|SUBNET",
     "use each host's address on this network interface, or in a subnet such as 10.8.0.0/16",
     [](GivenOption& use) { use.request.plan.interface = use.values[0]; }},
    {"--launcher", "ssh|slurm", "start every host this way, this one included",
     [](GivenOption& use) { use.request.launcher = one_of(use, use.values[0], "ssh, slurm"); }},
    {"--launcher-exec", "COMMAND", "use COMMAND, which may have options, in place of ssh",
     [](GivenOption& use) { use.request.plan.remote.shell = split(use.values[0], " "); }},
    {"--fanout", "N", "log in to up to N hosts at a time (default: 64)",
     [](GivenOption& use) { use.request.plan.remote.fanout = count(use); }},
    {"--start-timeout", "SECONDS", "give up if the hosts are not all up by then (default: 60)",
     [](GivenOption& use) {
       use.request.plan.limits.start_timeout_s = parse_seconds(use.values[0], use.name, 1);
     }},
    {"--timeout", "SECONDS", "end the job after this long (default: $MPIEXEC_TIMEOUT, or never)",
     [](GivenOption& use) {
       use.request.plan.limits.run_timeout_s = parse_seconds(use.values[0], use.name, 0);
     }},
    {"--linger", "SECONDS",
     "wait this long for what ranks leave running, then fail (default: 30; 0 only kills it)",
     [](GivenOption& use) {
       use.request.plan.limits.linger_s = parse_seconds(use.values[0], use.name, 0);
     }},
    {"--expel-after", "SECONDS", "expel a machine that is silent this long (default: 30, least 5)",
     [](GivenOption& use) {
       use.request.plan.limits.expel_after_s =
           parse_seconds(use.values[0], use.name, to_seconds(timing::kLeastExpelAfter));
     }},
    {"--hold-limit", "SECONDS",
     "reclaim a lock left unused this long while others wait, or twice as long beside "
     "MPI_Win_lock_all (default: 600; 0 for never)",
     [](GivenOption& use) {
       use.request.plan.limits.hold_limit_s = parse_seconds(use.values[0], use.name, 0);
     }},
    {"--checkpoint-dir", "DIR",
     "also write checkpoints to DIR, which every host must see, for later jobs to restore",
     checkpoint_dir},
    {"--checkpoint-keep", "N", "keep the last N saves of each checkpoint on disk (default: 1)",
     [](GivenOption& use) {
       use.request.plan.saves.keep = parse_integer(use.values[0], use.name, 1, 1'000'000);
       use.request.folder_option = use.name;
     }},
    {"--restore-before", "STEP",
     "take each earlier job's checkpoint from its newest save below this step",
     [](GivenOption& use) {
       use.request.plan.saves.restore_before = parse_integer(use.values[0], use.name, 0, INT64_MAX);
       use.request.folder_option = use.name;
     }},
    {"--grace", "SECONDS", "give ranks this long to save, after SIGTERM (default: 25)",
     [](GivenOption& use) {
       use.request.plan.limits.grace_s = parse_seconds(use.values[0], use.name, 0);
     }},
    {"--checkpoint-every", "SECONDS",
     "save the state that ranks offer this often (default: as often as pays; 0 saves every offer)",
     [](GivenOption& use) {
       use.request.plan.limits.checkpoint_every_s = parse_seconds(use.values[0], use.name, 0);
     }},
    {"--initial-errhandler", "NAME",
     "start with mpi_errors_are_fatal (the default), mpi_errors_abort or mpi_errors_return",
     [](GivenOption& use) {
       use.request.environment.push_back(
           "TIDELOCK_INITIAL_ERRHANDLER=" +
           one_of(use, boost::to_lower_copy(use.values[0]),
                  "mpi_errors_are_fatal, mpi_errors_abort, mpi_errors_return"));
     }},
    {"-x", "NAME[=VALUE]",
     "set a variable for every rank, or after a colon for that program (most are forwarded anyway)",
     export_variable, kProgram},
    {"-genv", "NAME VALUE", "set a variable for every rank",
     [](GivenOption& use) { use.request.environment.push_back(setting(use)); }},
    {"-env", "NAME VALUE", "set a variable for the ranks of this program",
     [](GivenOption& use) { use.program.environment.push_back(setting(use)); }, kProgram},
    {"-wdir -wd", "DIRECTORY", "run this program, and those after it, in DIRECTORY",
     [](GivenOption& use) { use.request.directory = std::filesystem::absolute(use.values[0]); },
     kProgram},
    {"--map-by", "seq|slot|node|ppr:N:node",
     "follow the list (the default), fill each host, or deal ranks to the hosts in turn", map_by,
     kPlacement},
    {"--bind-to --cpu-bind", "UNIT",
     "none, hwthread, core, socket, numa, or auto (the default): an equal share for each rank",
     bind_to, kPlacement},
    {"-l --prepend-rank --tag-output --label", "", "start each line of output with [RANK]",
     [](GivenOption& use) { use.request.plan.output.label = true; }},
    {"--outfile-pattern", "PATTERN",
     "send each rank's output to a file; %r is the rank, %h the host",
     [](GivenOption& use) { use.request.plan.output.stdout_pattern = rank_pattern(use); }},
    {"--errfile-pattern", "PATTERN", "the same for standard error",
     [](GivenOption& use) { use.request.plan.output.stderr_pattern = rank_pattern(use); }},
    {"--output-filename", "STEM", "both: STEM.RANK.out and STEM.RANK.err", output_filename},
    {"--events", "FILE", "append each failure, reclaim and refusal to FILE as JSON Lines",
     [](GivenOption& use) {
       use.request.plan.output.events_file = std::filesystem::absolute(use.values[0]);
     }},
    {"--stdin", "0|none", "give standard input to rank 0 (the default) or to nobody",
     [](GivenOption& use) {
       use.request.plan.reads_stdin = one_of(use, use.values[0], "0, none") == "0";
     }},
    {"-disable-auto-cleanup --enable-recovery --oversubscribe --allow-run-as-root "
     "--use-hwthread-cpus",
     "", "accepted; this is how Tidelock always works", ignore},
    {"--with-ft", "VALUE", "likewise", ignore, kProgram},
    {"-envall -genvall", "",
     "accepted; all variables are forwarded but a host's own, such as HOSTNAME and SSH_*", ignore},
    {"-envlist -genvlist", "NAMES", "likewise", ignore, kProgram},
    {"--mca --gmca --omca --prtemca --pmixmca", "NAME VALUE", "Open MPI's tuning; ignored", ignore,
     kProgram},
    {"-h --help", "", "print this text",
     [](GivenOption& use) { use.request.action = CommandLine::Action::kHelp; }},
    {"-V --version", "", "print the version",
     [](GivenOption& use) { use.request.action = CommandLine::Action::kVersion; }},
};

}  // namespace

const std::vector<Option>& options() { return kOptions; }

}  // namespace tidelock::launch
