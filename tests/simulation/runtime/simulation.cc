#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {

void SimulatedNode::pause() {
  loop_.print_trace("FAULT pause {}", get_name());
  runtime_.pause();
}

void SimulatedNode::resume() {
  loop_.print_trace("FAULT resume {}", get_name());
  runtime_.resume();
  network_.resume_deliveries();
}

void SimulatedNode::stop(bool is_power_loss) {
  if (is_crashed()) return;
  loop_.print_trace("FAULT {} {}", is_power_loss ? "power loss" : "crash", get_name());
  runtime_.stop();
  network_.close_all_endpoints(is_power_loss);
}

Simulation::~Simulation() {
  // Pending tasks may own timers, which need their runtime when they are destroyed.
  for (SimulatedNode& node : nodes_) {
    if (!node.is_crashed()) node.get_runtime().stop();
  }
}

}  // namespace seamfs::simulation
