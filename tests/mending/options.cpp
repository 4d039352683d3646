// Parses and checks the ensemble's command line.
#include "options.hpp"

#include <CLI/CLI.hpp>
#include <limits>

#include "faults.hpp"
#include "world.hpp"

namespace ensemble {
namespace {

constexpr int kTimedMembers = 65536;

[[maybe_unused]] void set_interval(const std::string& text, Options& o) {
  const bool is_valid = text.ends_with('s') ? CLI::detail::lexical_cast(
                                                  text.substr(0, text.size() - 1), o.save_seconds)
                                            : CLI::detail::lexical_cast(text, o.save_steps);
  if (!is_valid || !(o.save_seconds >= 0) || o.save_steps < 0) {
    throw CLI::ValidationError("--checkpoint-every",
                               "'" + text + "' is neither a count of steps nor a time like 20s");
  }
}

void describe(CLI::App& app, Options& o) {
  // The ranks that were launched have checked the command line for the later ones.
  const int launched = birth() == Birth::kLaunched ? world_size() : std::numeric_limits<int>::max();
  app.option_defaults()->always_capture_default();
  app.add_option("--members", o.members, "Storms to compute; with --seconds, the most to compute")
      ->check(CLI::Range(1, 1000000));
  app.add_option("--seconds", o.seconds, "Draw new members for this long")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--steps", o.steps, "Time steps per member")->check(CLI::Range(1, 100000000));
  app.add_option("--seed", o.seed, "Chooses the storms");
  app.add_option("--group", o.group, "Ranks that share one member")
      ->check(CLI::Range(1, kMaxGroup));
  app.add_option("--tile", o.tile, "Cells along each side of a rank's tile")
      ->check(CLI::Range(8, 1024));
  app.add_option("--layers", o.layers, "Layers of each tracer, such as 1,1,30")
      ->delimiter(',')
      ->expected(1, 5)
      ->check(CLI::Range(1, 256));
  app.add_option("--strips-per-epoch", o.strips_per_epoch, "The most puts under one lock")
      ->check(CLI::Range(1, 8));
  app.add_option("--window", o.window_mib, "MiB in each rank's halo window; 0 for what it needs")
      ->check(CLI::Range(0, 256));
  app.add_flag("--spread,!--block", o.spread, "Spread a group over machines, or keep it together");
  app.add_option("--ranks-per-machine", o.ranks_per_machine, "The layout, where MPI cannot tell")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--one-queue", o.one_queue, "All groups draw from a single hot queue");
  app.add_flag("--outside-news", o.outside_news, "Leave out mpix_assert_no_outside_news");
  app.add_option("--nap", o.nap_us, "On another MPI, microseconds between two looks for a strip")
      ->check(CLI::Range(0, 100000));
#ifdef TIDELOCK
  app.add_option_function<std::string>(
      "--checkpoint-every", [&o](const std::string& text) { set_interval(text, o); },
      "Steps between a member's checkpoints, or seconds, as in 20s");
  app.add_option("--spares", o.spares, "Ranks that wait to replace those that die")
      ->check(CLI::Range(0, launched - 1));
#endif
  app.add_option("--fault", o.faults, "ACTION:RANK:PLACE:WHEN[:SECONDS], such as kill:0:drawn:2")
      ->check([=](const std::string& script) { return faults::complaint(script, launched); });
  app.add_option("--check", o.check, "Members to compute again serially and compare")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--output", o.output, "Folder for the summary, timeline and surge map");
  app.add_option("--tick", o.tick, "Seconds per row of the timeline")
      ->check(CLI::Range(0.01, 86400.0));
}

}  // namespace

Options parse_options(int argc, char** argv) {
  Options options;
  CLI::App app("A storm-surge ensemble that survives the loss of ranks and machines");
  describe(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (world_rank() == 0) app.exit(error);
    MPI_Finalize();
    std::exit(error.get_exit_code() == 0 ? 0 : 2);
  }
  if (options.seconds > 0 && app.count("--members") == 0) options.members = kTimedMembers;
  return options;
}

}  // namespace ensemble
