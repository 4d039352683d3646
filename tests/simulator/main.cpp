// The simulator's command line. Exits 1 if any seed breaks a promise.
#include <CLI/CLI.hpp>

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

struct Options {
  std::string scenario = "random";
  std::uint64_t first = 1;
  std::uint64_t seeds = 1;
  std::optional<std::uint64_t> story;
  std::size_t machines = 0;
  std::size_t victims = 1;
  int trials = 10;
  int seconds = 15;
  std::optional<double> pause;
  std::optional<double> lag;
  std::optional<double> loss;
  bool fatal_errors = false;
  bool patient = false;
  bool bypass = false;
  bool late_gets = false;
  bool saves = false;
  bool mirrors = false;
  bool verbose = false;
  Plan::OutsideNews outside_news = Plan::OutsideNews::kAllowed;
  Plan::Nesting nesting = Plan::Nesting::kNone;
};

const std::map<std::string, Fault::Kind> kOutages{
    {"kill", Fault::Kind::kKill},    {"power-loss", Fault::Kind::kPowerLoss},
    {"freeze", Fault::Kind::kPause}, {"cut", Fault::Kind::kCut},
    {"cut-in", Fault::Kind::kCutIn}, {"cut-out", Fault::Kind::kCutOut}};

const std::map<std::string, Fault::Kind> kSicknesses{{"late-path", Fault::Kind::kLatePath},
                                                     {"lossy-path", Fault::Kind::kLossyPath},
                                                     {"thin-path", Fault::Kind::kThinPath}};

// Chance alone almost never lines up two still clocks with a late request, or leaves a sick machine
// alone for long enough. So a few seeds stage those.
Plan draw_any_plan(std::uint64_t seed, Random& random, std::size_t machines) {
  if (machines == 0 && seed % 20 == 10) return two_still_plan(random, 3, 5800ms);
  if (machines != 0 || seed % 40 != 0) return random_plan(random, machines);
  using enum Fault::Kind;
  machines = 3 + random.below(4);
  return sickness_plan(random, machines, random.pick({kLatePath, kLossyPath, kThinPath}), 60s);
}

Plan draw_plan(const Options& options, std::uint64_t seed, Random& random, Statistics& statistics) {
  if (options.scenario == "random") return draw_any_plan(seed, random, options.machines);
  if (options.scenario == "worlds") return worlds_plan(random, options.machines);
  if (options.scenario == "attempts") return attempts_plan(random, options.machines);
  if (options.scenario == "teams") return teams_plan(random, options.machines);
  if (options.scenario == "joins") return joins_plan(random, options.machines);
  if (options.scenario == "team-joins") return team_joins_plan(random, options.machines);
  if (options.scenario == "team-silences") return team_silences_plan(random, options.machines);
  if (options.scenario == "team-last-copies") return last_copies_plan(random, options.machines);
  if (options.scenario == "team-late") return late_team_plan(random, options.machines);
  if (options.scenario == "lone-silences")
    return lone_silences_plan(random, options.machines, options.trials, options.victims);
  if (options.scenario == "old-age") return old_age_plan(random, options.machines, options.trials);
  if (options.scenario == "storm") return storm_plan(random, options.machines, options.trials);
  if (options.scenario == "absences") return absences_plan(random, options.machines);
  if (options.scenario == "exodus") return exodus_plan(random, options.machines);
  if (options.scenario == "sponsors-crash") return sponsors_crash_plan(random);
  if (options.scenario == "joins-in-delay") return joins_in_delay_plan(random, options.machines);
  if (options.scenario == "unheard-end") return unheard_end_plan(random, options.machines);
  if (options.scenario == "unheard-death") return unheard_death_plan(random, options.machines);
  if (options.scenario == "series") return series_plan(random, options.machines, options.trials);
  if (options.scenario == "rush") return rush_plan(random, options.machines, options.trials);
  if (options.scenario == "full-link") return full_link_plan(random, options.machines, false);
  if (options.scenario == "full-link-loss") return full_link_plan(random, options.machines, true);
  if (options.scenario == "shared-link") return shared_link_plan(random, options.machines);
  if (options.scenario == "slow") return slow_plan(random, options.machines, options.victims);
  const auto length_or = [&](double usual) {
    return duration_cast<Time>(std::chrono::duration<double>(options.pause.value_or(usual)));
  };
  if (options.scenario == "brief-cut")
    return brief_cut_plan(random, options.machines, options.victims, length_or(0));
  if (options.scenario == "in-a-row")
    return in_a_row_plan(options.machines, options.victims, length_or(3));
  if (options.scenario == "silent-start") return silent_start_plan(options.machines);
  if (options.scenario == "overload") return overload_plan(options.machines, length_or(4));
  if (options.scenario == "stops") return stops_plan(random, options.machines, length_or(0.95));
  if (options.scenario == "pauses") {
    return pause_plan(random, options.machines, options.trials, length_or(2));
  }
  if (options.scenario == "crowd")
    return crowd_plan(options.machines, length_or(2), options.seconds * 1s);
  if (options.scenario == "relays") return relay_plan(random, options.machines);
  if (options.scenario == "flapping")
    return flapping_plan(random, options.machines, options.trials, length_or(0.4));
  if (options.scenario == "cut-pair") return pair_plan(random, options.machines, length_or(14));
  if (options.scenario == "clock-jump") return jump_plan(random, options.machines, length_or(2));
  if (options.scenario == "clock-still")
    return still_plan(random, options.machines, length_or(5.8));
  if (options.scenario == "clocks-still")
    return two_still_plan(random, options.machines, length_or(5.8));
  if (kSicknesses.contains(options.scenario)) {
    return sickness_plan(random, options.machines, kSicknesses.at(options.scenario), length_or(60));
  }
  if (options.scenario == "clock-rate") {
    return rate_plan(random, options.machines, length_or(2), options.lag.value_or(15) / 100);
  }
  if (kOutages.contains(options.scenario)) {
    return outage_plan(random, options.machines, options.victims, kOutages.at(options.scenario),
                       length_or(7));
  }
  Plan plan = options.scenario == "deaths" ? deaths_plan(random, options.machines, options.victims)
                                           : quiet_plan(options.machines);
  statistics.watch_datagrams(options.machines, 2s, plan.finish);
  return plan;
}

void set_loss(Plan& plan, double loss) {
  if (plan.slowdown) plan.slowdown->loss = loss;
  for (Fault& fault : plan.faults) {
    if (fault.kind == Fault::Kind::kLossyPath) fault.loss = loss;
  }
}

int simulate(const Options& options) {
  Statistics statistics;
  std::uint64_t failures = 0;
  std::uint64_t fingerprint = 0;
  for (std::uint64_t seed = options.first; seed < options.first + options.seeds; ++seed) {
    const std::uint64_t story = options.story.value_or(seed);
    Random random(story);
    Plan plan = draw_plan(options, story, random, statistics);
    if (story != seed) random = Random(seed);
    if (options.fatal_errors) plan.program = Plan::Program::kFatalErrors;
    plan.bypasses = options.bypass || story % 3 == 2;
    plan.late_gets = options.late_gets;
    const bool has_single_losses = options.scenario == "storm" || options.scenario == "old-age";
    if (options.saves)
      plan.saves = has_single_losses ? Plan::Saves::kAmidSingleLosses : Plan::Saves::kAmidAnyFaults;
    if (options.mirrors) add_mirror_users(plan, has_single_losses);
    plan.outside_news = options.outside_news;
    plan.nesting = options.nesting;
    if (options.patient) plan.window_handler_at = kForever;
    if (options.lag && plan.clock_gains.empty()) vary_clocks(random, plan, *options.lag / 100);
    if (options.loss) set_loss(plan, *options.loss / 100);
    Simulation simulation(plan, random, statistics, options.verbose);
    try {
      simulation.run();
    } catch (const Violation& violation) {
      ++failures;
      fmt::print("FAILED seed {} ({} machines, {} faults) at {:.3f} s: {}\n", seed,
                 simulation.nodes.size(), plan.faults.size(), seconds(simulation.scheduler.now()),
                 violation.what());
      std::fflush(stdout);
    }
    statistics.note("machines", static_cast<double>(simulation.nodes.size()));
    fingerprint += simulation.scheduler.fingerprint();
  }
  statistics.print();
  fmt::print("seeds: {}\nfailures: {}\nfingerprint: {}\n", options.seeds, failures, fingerprint);
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tidelock::simulator

int main(int argc, char** argv) try {
  tidelock::simulator::Options options;
  std::vector<std::string> scenarios{"random",   "quiet",      "pauses",     "deaths",
                                     "cut-pair", "clock-jump", "clock-rate", "clock-still",
                                     "crowd",    "relays",     "flapping",   "clocks-still"};
  for (const auto& [name, kind] : tidelock::simulator::kSicknesses) scenarios.push_back(name);
  scenarios.insert(scenarios.end(), {"worlds", "series", "joins", "storm", "sponsors-crash"});
  scenarios.insert(scenarios.end(), {"joins-in-delay", "exodus", "absences", "slow", "in-a-row",
                                     "silent-start", "overload", "stops"});
  for (const auto& [name, kind] : tidelock::simulator::kOutages) scenarios.push_back(name);
  scenarios.insert(scenarios.end(), {"rush", "attempts", "teams", "unheard-end", "unheard-death"});
  scenarios.insert(scenarios.end(), {"team-joins", "old-age", "brief-cut"});
  scenarios.insert(scenarios.end(),
                   {"team-silences", "lone-silences", "team-last-copies", "team-late"});
  scenarios.insert(scenarios.end(), {"full-link", "full-link-loss", "shared-link"});

  CLI::App app("Runs Tidelock's engines under simulated faults, and checks its promises.");
  app.add_option("scenario", options.scenario)->check(CLI::IsMember(scenarios));
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--story", options.story, "Give every seed the job and the faults of this one");
  app.add_option("--machines", options.machines,
                 "Optional only for random, worlds, joins, attempts, absences and those of teams")
      ->check(CLI::Range(2, 5000));
  app.add_option("--victims", options.victims, "How many machines an outage hits");
  app.add_option("--trials", options.trials, "Pauses and cuts, or a series' worlds, for each seed");
  app.add_option("--seconds", options.seconds, "For how long a crowd begins new epochs");
  app.add_option(
      "--pause", options.pause,
      "Seconds of a pause or jump (2), an outage (7), a cut pair (14), a queue (2) or a gap (0.4)");
  app.add_option("--lag", options.lag, "Percent by which one clock may be slower than another")
      ->check(CLI::Range(0, 90));
  app.add_option("--loss", options.loss, "Percent of its packets that a lossy machine loses")
      ->check(CLI::Range(0, 100));
  app.add_flag("--fatal-errors", options.fatal_errors, "A rank aborts at its first error");
  app.add_flag("--patient", options.patient, "No rank sets an error handler on a window");
  app.add_flag("--bypass", options.bypass, "Short frames travel as datagrams in every seed");
  app.add_flag("--late-gets", options.late_gets, "Excuse a get that is served after it failed");
  app.add_flag("--saves", options.saves, "The ranks of later worlds save and restore checkpoints");
  app.add_flag("--mirrors", options.mirrors, "The ranks of later worlds use mirrored windows");
  using OutsideNews = tidelock::simulator::Plan::OutsideNews;
  const std::map<std::string, OutsideNews> news{{"none", OutsideNews::kNone},
                                                {"denied", OutsideNews::kDenied}};
  app.add_option("--outside-news", options.outside_news,
                 "Ranks assert that there is none, truly or not")
      ->transform(CLI::CheckedTransformer(news));
  using Nesting = tidelock::simulator::Plan::Nesting;
  const std::map<std::string, Nesting> nestings{{"sound", Nesting::kSound},
                                                {"without-intents", Nesting::kWithoutIntents},
                                                {"early-unlocks", Nesting::kEarlyUnlocks}};
  app.add_option("--nesting", options.nesting, "Mix MPI_Win_lock_all with nested exclusive locks")
      ->transform(CLI::CheckedTransformer(nestings));
  app.add_flag("--verbose", options.verbose, "Print every step that matters");
  CLI11_PARSE(app, argc, argv);
  const bool draws_size = options.scenario == "random" || options.scenario == "worlds" ||
                          options.scenario == "joins" || options.scenario == "sponsors-crash" ||
                          options.scenario == "attempts" || options.scenario.starts_with("team") ||
                          options.scenario == "absences";
  if (!draws_size && options.victims >= options.machines) {
    throw std::invalid_argument("this scenario needs --machines, and fewer --victims than that");
  }
  return tidelock::simulator::simulate(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "simulator: {}\n", error.what());
  return 2;
}
