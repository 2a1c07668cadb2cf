add_component(checker tideline_model)
