#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {

SimulatedNode& SimulatedNode::add_child() {
  return children_.emplace_back(loop_, network_.fabric_, get_name(), network_.role_, clock_);
}

void SimulatedNode::pause() {
  loop_.print_trace("FAULT pause {}", get_name());
  runtime_.pause();
  for (SimulatedNode& child : children_) child.runtime_.pause();
}

void SimulatedNode::resume() {
  loop_.print_trace("FAULT resume {}", get_name());
  runtime_.resume();
  for (SimulatedNode& child : children_) child.runtime_.resume();
  network_.resume_deliveries();
}

void SimulatedNode::stop(bool is_power_loss) {
  if (is_crashed()) return;
  loop_.print_trace("FAULT {} {}", is_power_loss ? "power loss" : "crash", get_name());
  stop_runtimes();
  network_.close_all_endpoints(is_power_loss);
  for (SimulatedNode& child : children_) child.network_.close_all_endpoints(is_power_loss);
}

void SimulatedNode::stop_runtimes() {
  runtime_.stop();
  for (SimulatedNode& child : children_) child.runtime_.stop();
}

Simulation::~Simulation() {
  // Pending tasks may own timers, which need their runtime when they are destroyed.
  for (SimulatedNode& node : nodes_) {
    if (!node.is_crashed()) node.stop_runtimes();
  }
}

}  // namespace seamfs::simulation
