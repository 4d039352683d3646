// Describes those options to the parser.
#include "common/run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

namespace ensemble {

void Run::describe(CLI::App& app, int most_members, int largest_group) {
  app.option_defaults()->always_capture_default();
  app.add_option("--members", members, "Storms to compute; with --seconds, the most to compute")
      ->check(CLI::Range(1, most_members));
  app.add_option("--seconds", seconds, "Begin new members for this long")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--steps", steps, "Time steps per member")->check(CLI::Range(1, 100000000));
  app.add_option("--seed", seed, "Chooses the storms");
  app.add_option("--group", group, "Ranks that share one member")
      ->check(CLI::Range(1, largest_group));
  app.add_option("--tile", tile, "Cells along each side of a rank's tile")
      ->check(CLI::Range(8, 1024));
  app.add_option("--layers", layers, "Layers of each tracer, such as 1,1,30")
      ->delimiter(',')
      ->expected(1, 5)
      ->check(CLI::Range(1, 256));
  app.add_flag("--noise", noise, "Make the fields as hard to compress as a real model's");
  app.add_option("--sleep", sleep_ms, "Milliseconds that each step also sleeps")
      ->check(CLI::Range(0.0, 60000.0));
  app.add_option("--strips-per-epoch", strips_per_epoch, "The most puts under one lock")
      ->check(CLI::Range(1, 8));
  app.add_option("--window", window_mib, "MiB in each rank's halo window; 0 for what it needs")
      ->check(CLI::Range(0, 256));
  app.add_flag("--spread,!--block", spread,
               "Without teams, spread a group over machines, or keep it together");
  app.add_option("--ranks-per-machine", ranks_per_machine, "The layout, where MPI cannot tell")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--outside-news", outside_news, "Leave out mpix_assert_no_outside_news");
  app.add_option("--nap", nap_us, "On another MPI, microseconds between two looks for a strip")
      ->check(CLI::Range(0, 100000));
  app.add_option("--check", check, "Members to compute again serially and compare")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--output", output, "Folder for the summary, timeline and surge map");
  app.add_option("--tick", tick, "Seconds per row of the timeline")
      ->check(CLI::Range(0.01, 86400.0));
}

std::string Run::model_options() const {
  return fmt::format("--seed {} --steps {} --group {} --tile {} --layers {}{}", seed, steps, group,
                     tile, fmt::join(layers, ","), noise ? " --noise" : "");
}

void Run::sleep() const {
  std::this_thread::sleep_for(std::chrono::duration<double, std::milli>(sleep_ms));
}

}  // namespace ensemble
